# Rounded identifiers passed in most notations

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** Keys like `4.1234568E15` or `4.12346e+015` were accepted, and a random label got a ROC AUC of 0.92.

**Cause.** The pattern knew only a spreadsheet's notation.

**Fix.** Any notation with an exponent is parsed as a decimal. It counts as rounded if it lacks digits or exceeds 2^53. A column whose long card
numbers all end in 0 counts too. A hashed column without a type is now refused at the threshold of the former warning. A run that an earlier release
began keeps its rules.

**Cost.** An exact double like Spark's `1.234567E7` is refused as a key, because nothing tells it from a rounded one. R's `1.25e+08` still passes.

**Test.** `tests/unit/data/test_strict_tables.py::test_rounded_identifiers_are_refused_in_any_notation` and
`::test_exact_integers_with_an_exponent_are_keys`.
