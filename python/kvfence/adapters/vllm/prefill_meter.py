"""Measures the engine's prefill rate, from which the GPU time that hits save follows."""

import time
from collections.abc import Callable
from typing import Any

import kvfence

# A smaller step takes longer for each token than the prompts that a hit replaces.
_MIN_PROMPT_TOKENS = 128
# Decoding has its own rate, so a step counts only if this share of its tokens are prompt tokens.
_MIN_PROMPT_SHARE = 0.9
_MAX_RUNNING_STEPS = 64


class PrefillMeter:
    """Times the steps of `scheduler`, a vLLM `Scheduler`, from their plan to their output."""

    def __init__(
        self,
        scheduler: Any,
        client: kvfence.Client,
        identity: kvfence.Identity,
        gpu_count: int,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._scheduler, self._client, self._identity = scheduler, client, identity
        self._gpu_count, self._read_clock = gpu_count, read_clock
        # By the `id` of its `SchedulerOutput`: the time of a step's plan, and its prompt tokens.
        self._steps: dict[int, tuple[float, int]] = {}
        self._last_end_time = 0.0
        if update_from_output := getattr(scheduler, "update_from_output", None):

            def finish_and_update(scheduler_output: Any, *arguments: Any, **keywords: Any) -> Any:
                self._finish_step(scheduler_output)
                return update_from_output(scheduler_output, *arguments, **keywords)

            scheduler.update_from_output = finish_and_update

    def start_step(self, scheduler_output: Any) -> None:
        """Call it from `build_connector_meta`, before vLLM counts the step's tokens as computed."""
        token_counts = scheduler_output.num_scheduled_tokens
        self._steps.pop(id(scheduler_output), None)
        if self._scheduler is None or sum(token_counts.values()) < _MIN_PROMPT_TOKENS:
            return
        requests = self._scheduler.requests
        prompt_tokens = sum(
            max(0, min(count, requests[each].num_prompt_tokens - requests[each].num_computed_tokens))
            for each, count in token_counts.items()
        )
        if prompt_tokens >= max(_MIN_PROMPT_TOKENS, _MIN_PROMPT_SHARE * sum(token_counts.values())):
            if len(self._steps) >= _MAX_RUNNING_STEPS:
                self._steps.clear()
            self._steps[id(scheduler_output)] = (self._read_clock(), prompt_tokens)

    def _finish_step(self, scheduler_output: Any) -> None:
        previous_end_time, self._last_end_time = self._last_end_time, self._read_clock()
        if step := self._steps.pop(id(scheduler_output), None):
            # A step that was planned ahead waits for the one before it.
            seconds = self._last_end_time - max(step[0], previous_end_time)
            self._client.report_prefill(self._identity, step[1], min(seconds * self._gpu_count, 86400))
