"""The vLLM connectors: `direct_connector` transfers pages itself, and `tier_connector` extends vLLM's own.

`planner`, `worker`, `scheduler_guard` and the modules that they import need neither vLLM nor PyTorch.
"""
