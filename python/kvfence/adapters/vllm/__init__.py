"""The vLLM connectors: `connector` transfers pages itself, and `offloading` adds a tier to vLLM's own.

`planner`, `worker`, `scheduler_guard` and the modules that they import need neither vLLM nor PyTorch.
"""
