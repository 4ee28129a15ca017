"""Arithmetic modulo 2**64: native kernels, fixed-point encoding and pseudorandom generators."""
