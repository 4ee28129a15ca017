"""The ONNX export. Start reading at graph.py."""
