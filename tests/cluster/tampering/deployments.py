"""The jobs and cluster sizes of these tests. Each runs under both straggler policies."""

from cluster.tampering.runner import Deployment
from support import top_up_pauses
from support.cluster_harness import DIVIDED_LAYERS

TRAINING = {"steps": 4, "checkpoint_interval": 3, "export_interval": 4, "min_contributing_silos": 2}
"""With two banks no row can be deferred, so every run has the same batches."""
DATA = {"validation_fraction": 0.1}

SMALL = Deployment("small", {"data": DATA, "training": TRAINING}, (60, 40))

DIVIDED = Deployment(
    "divided",
    {
        "data": DATA,
        "model": DIVIDED_LAYERS,
        "training": TRAINING | {"batch_size": 192, "max_grad_norm": 1.0},
    },
    (450, 50),
    worker_count=2,
    has_separate_hosts=True,
)
"""Each server is the primary of a part of the silo sum, and of a row task of bank-000."""

TWO_HOSTS = DIVIDED._replace(name="two-hosts", has_one_host_per_server=True)
"""The steps have direct reveals."""

STANDBYS = SMALL._replace(name="standbys", has_standbys=True)

CONTINUED = SMALL._replace(
    name="continued", job={"data": DATA, "training": TRAINING | {"steps": 6}}, is_continued=True
)

SPARSE_COLUMNS = {"merchant": {"buckets": 500, "embedding_dim": 2, "sparse": True}}
SPARSE_EMBEDDING = DIVIDED._replace(
    name="sparse-embedding",
    job=DIVIDED.job
    | {
        "data": DATA | {"categorical": SPARSE_COLUMNS},
        "training": DIVIDED.job["training"] | {"optimizer": {"type": "adam", "lr": 0.01}},
    },
)

TOP_UPS = Deployment("top-ups", {"training": top_up_pauses.TRAINING}, top_up_pauses.ROW_COUNTS)

DEFERRING = Deployment(
    "deferring",
    {"training": {"steps": 30, "batch_size": 128, "min_contributing_silos": 2}},
    (400,) * 4,
)
"""Under `defer`, the first steps can commit without any one bank."""

SPARSE = Deployment(
    "sparse",
    {
        "data": DATA,
        "model": DIVIDED_LAYERS,
        "training": {"steps": 6},
        "validation": {"interval": 3},
    },
    (200, 5),
    worker_count=2,
)
"""bank-001 has no row in about half of the steps."""
