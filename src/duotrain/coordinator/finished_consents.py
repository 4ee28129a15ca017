"""The consent of banks that have the chain's export, whose silos exit as soon as they connect."""

from duotrain.protocol.messages import SiloHello


class FinishedConsents:
    """Lasts for one coordinator process, and has only what each bank's own hellos stated."""

    def __init__(self) -> None:
        self._replicas: dict[str, dict[int, tuple[bool, bytes]]] = {}

    def add_hello(self, silo_name: str, hello: SiloHello) -> None:
        """A restarted silo's hello has export_hash only for a final model, so its head counts."""
        head_hash = hello.head.record_hash if hello.head else b""
        replicas = self._replicas.setdefault(silo_name, {})
        record_hash = hello.export_hash or head_hash
        replicas[hello.replica_index] = hello.allows_gradient_sharing, record_hash

    def has_consent(self, silo_name: str, export_hash: bytes) -> bool:
        """Return whether a replica has that export, and each replica's newest hello consents."""
        states = self._replicas.get(silo_name, {}).values()
        return (True, export_hash) in states and all(is_allowed for is_allowed, _ in states)
