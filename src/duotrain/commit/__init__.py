"""The hash chain that both servers store, its commit protocol and its recovery.

A coordinator uses `ledger.Ledger`, a silo uses `silo_head.SiloHeadStore`, and tools read a state
directory through `history`.
"""
