"""Small models as ONNX Runtime sessions."""

import numpy as np
import onnx
import onnxruntime

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.data.statistics import Statistics
from duotrain.inference.onnx.graph import build_onnx_model
from duotrain.model_file import Model


def create_job(columns, silo):
    return parse_job(f"""
        model = {{ silo = [{silo}], server = [] }}
        training = {{ batch_size = 8, steps = 1 }}
        data = {{ label = "is_fraud", {columns} }}
    """)


def create_session(model):
    graph = build_onnx_model(model)
    onnx.checker.check_model(graph, full_check=True)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 4
    return onnxruntime.InferenceSession(graph.SerializeToString(), options)


def create_category_graph(column, rules=None):
    """Return a function from texts to indexes, with None for a marked row, and the spec."""
    layer = '{ type = "linear", out_features = 1, bias = false }'
    job = create_job(f"categorical.code = {{ {column} }}", layer)
    spec = job.data.categorical["code"]
    tensors = {
        "embeddings.code.weight": np.arange(float(spec.category_count))[:, None],
        "silo.0.weight": np.ones((1, 1)),
    }
    job = job.replace_rules(rules or RunRules())
    session = create_session(Model(job, tensors, Statistics(np.zeros(0), np.ones(0)), 1))

    def compute_indexes(texts):
        inputs = {"categorical": np.array(texts, dtype=object).reshape(-1, 1)}
        logits, is_valid = session.run(["logits", "is_valid"], inputs)
        np.testing.assert_array_equal(np.isnan(logits[:, 0]), ~is_valid)
        return np.where(is_valid, logits[:, 0], None).tolist()

    return compute_indexes, spec
