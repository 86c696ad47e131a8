"""Only the processes of one engine use a host buffer of the tier, whatever happens to its files."""

from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
import vllm_setup as setup
from test_vllm_scheduler import create_config, model_directory  # noqa: F401
from vllm_simulation import Engine, create_prompt

# ruff: noqa: F811

pytestmark = setup.requires_offloading
PROMPTS = [create_prompt(seed, 4 * setup.BLOCK_TOKENS + 1) for seed in range(2)]


class InterruptedEngine(Engine):
    """Calls `interrupt` after its workers have mapped the buffer, and before its scheduler does."""

    def __init__(self, config, interrupt):
        self._interrupt = interrupt
        super().__init__(config)

    def _create_workers(self, *arguments):
        super()._create_workers(*arguments)
        self._interrupt(self)


def get_buffer_path(engine):
    return Path(engine.workers[0].connector_worker.worker._endpoint._mmap_region.mmap_path)


@pytest.fixture
def equal_engine_ids(monkeypatch, tenant):
    monkeypatch.setattr(setup, "uuid", SimpleNamespace(uuid4=lambda: SimpleNamespace(hex=tenant)))


@pytest.mark.usefixtures("equal_engine_ids")
def test_engines_with_one_id_store_their_own_state(create_config):
    with ExitStack() as stack:
        engines = []

        def start_replica(_):
            engines.append(stack.enter_context(Engine(create_config(setup.OFFLOADING))))

        engines.append(stack.enter_context(InterruptedEngine(create_config(setup.OFFLOADING), start_replica)))
        for engine, prompt in zip(engines, PROMPTS, strict=True):
            engine.add_request(prompt)
        for engine in 10 * engines:
            engine.run_step()
        for engine in engines:
            engine.run_until_idle()
    with Engine(create_config(setup.OFFLOADING)) as reader:
        assert [reader.run_prompt(each) for each in PROMPTS] == [4 * setup.BLOCK_TOKENS] * 2


@pytest.mark.parametrize("is_replaced", [False, True], ids=["removed", "replaced"])
def test_engine_does_not_start_without_the_buffer_of_its_workers(create_config, is_replaced):
    def remove_buffer(engine):
        path = get_buffer_path(engine)
        content = path.read_bytes()
        path.unlink()
        if is_replaced:
            path.write_bytes(content)

    with pytest.raises(ValueError, match="have mapped different files as the host buffer"):
        InterruptedEngine(create_config(setup.OFFLOADING), remove_buffer)


@pytest.mark.usefixtures("equal_engine_ids")
def test_second_engine_does_not_start_on_the_same_buffer(create_config):
    """Two copies of one configuration derive the same name."""
    config = create_config(setup.OFFLOADING)
    with ExitStack() as stack:

        def start_replica(engine):
            path = get_buffer_path(engine)
            link = path.with_name(f"link-{path.name}")
            link.hardlink_to(path)
            stack.enter_context(Engine(config))
            link.rename(path)

        with pytest.raises(ValueError, match="another engine uses the host buffer"):
            InterruptedEngine(config, start_replica)
