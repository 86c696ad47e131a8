"""The vLLM connector. Only `connector` imports vLLM, and only `connector` and `staging` import PyTorch."""
