# The ONNX file of a recurrent module with a categorical column failed in every call

**Status.** Fixed before any release had it.

**Found by.** The last independent test of clients and connectors.

**Symptom.** `export` succeeded for a module with a GRU in a job with a categorical column. ONNX Runtime 1.20.1 and 1.32 then failed each call with
"Subgraph must have the shape set for all outputs". The export of 0.3.0 worked.

**Cause.** Since the text rules run in a `Loop` over chunks, the runtime cannot infer the shape of the features, which a `Scan` needs.
The export ran only the layers, as a graph whose input declares that shape. The operator tests had only numeric columns.

**Fix.** The file of a model with a module declares the features' shape too, so its layers have the shapes with which they were checked.
The other example modules also kept their tolerance beside a categorical column in 1.20.1.

**Test.** `test_recurrent_layers_run_after_categorical_columns`.
