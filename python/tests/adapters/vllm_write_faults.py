"""A worker extension that makes a real engine compute wrong state, without a change of its weights."""

import functools
import time
from typing import Any


class WriteFaults:
    def plant_fault(self: Any, fault: str) -> None:
        import torch

        def shift_positions(_: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
            return arguments, keywords | {"positions": keywords["positions"] + 1}

        self._fault_hooks = []
        if fault == "weights":
            for layer in _list_attention_layers(self):
                # Equal to a change of each row of the value projection by about 20%.
                scales = 1 + 0.2 * torch.randn(layer.num_kv_heads * layer.head_size)
                # vLLM's Transformers backend calls `forward` itself, without the hooks.
                layer.forward = functools.partial(_scale_values, layer.forward, scales)
        if fault == "positions":
            model = self.model_runner.get_model()
            self._fault_hooks.append(model.register_forward_pre_hook(shift_positions, with_kwargs=True))
        if fault == "layers":
            _swap_caches(self)

    def remove_fault(self: Any, fault: str) -> None:
        for each in self._fault_hooks:
            each.remove()
        for layer in _list_attention_layers(self):
            vars(layer).pop("forward", None)
        if fault == "layers":
            _swap_caches(self)

    def get_cpu_seconds(self: Any) -> float:
        return time.process_time()

    def take_comparisons(self: Any) -> list[list[float]]:
        """Return for each audit since the last call the first layer's distance and the largest other one."""
        from kvfence.adapters import state_distance

        if not hasattr(self, "_distances"):
            compute_distance, self._distances = state_distance.compute_distance, []

            def record_distance(*states: Any) -> Any:
                self._distances.append(compute_distance(*states))
                return self._distances[-1]

            state_distance.compute_distance = record_distance
        values, count = (
            [float(each) for each in self._distances],
            len(_list_attention_layers(self)),
        )
        self._distances.clear()
        return [[values[each], max(values[each + 1 : each + count])] for each in range(0, len(values), count)]


def _scale_values(forward: Any, scales: Any, query: Any, key: Any, value: Any, **keywords: Any) -> Any:
    scaled = (value.flatten(1) * scales).to(value.dtype).view(value.shape)
    return forward(query, key, scaled, **keywords)


def _list_attention_layers(worker: Any) -> list[Any]:
    layers = worker.vllm_config.compilation_config.static_forward_context.values()
    return [each for each in layers if hasattr(each, "kv_cache")]


def _swap_caches(worker: Any) -> None:
    first, second = _list_attention_layers(worker)[10:12]
    first.kv_cache, second.kv_cache = second.kv_cache, first.kv_cache
