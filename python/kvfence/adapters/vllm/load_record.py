"""What a vLLM worker has learned while it loaded its model."""

from dataclasses import dataclass, field
from typing import Any

from kvfence.adapters.weight_files import ModelFiles, WeightSource

_ATTRIBUTE_NAME = "_kvfence_load_record"


@dataclass
class LoadRecord:
    """An attribute of a `ModelConfig`. Each copy of it is empty, because the copy's process loads anew."""

    files: ModelFiles | None = None
    # The value with which vLLM built the model.
    max_model_len: int | None = None
    # The identity field, once `files` have been hashed and closed.
    weights_digest: str | None = None
    # Values of the label `reason`: why this worker must neither load nor store.
    disabled_reasons: set[str] = field(default_factory=set)

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return LoadRecord, ()


def get_load_record(config: Any) -> LoadRecord:
    """Return the record of the worker with the `VllmConfig` `config`."""
    record: LoadRecord = vars(config.model_config).setdefault(_ATTRIBUTE_NAME, LoadRecord())
    return record


def start_load_record(config: Any) -> ModelFiles:
    """Return the files of a new record. An earlier engine in this process may have had the same `config`."""
    record = vars(config.model_config)[_ATTRIBUTE_NAME] = LoadRecord()
    record.max_model_len = config.model_config.max_model_len
    record.files = create_model_files(config)
    return record.files


def list_model_configs(config: Any) -> list[Any]:
    """Return the `ModelConfig` of the model, and that of a separate drafter."""
    draft = getattr(getattr(config, "speculative_config", None), "draft_model_config", None)
    return [config.model_config, *([draft] if draft and draft is not config.model_config else [])]


def find_hub_commit(model_config: Any) -> str | None:
    """Only a revision that the Hub resolved has a commit. A local directory ignores `revision`."""
    return getattr(model_config.revision, "resolved", None)


def create_model_files(config: Any) -> ModelFiles:
    """Return the files of the model and the drafter, none of which is open yet."""
    from vllm.distributed import get_pp_group

    locations = {
        (each.model, find_hub_commit(each) or each.revision): None for each in list_model_configs(config)
    }
    # Only the last pipeline stage loads the drafter.
    has_drafter = get_pp_group().is_last_rank
    return ModelFiles(
        [
            WeightSource(
                *location, config.load_config.download_dir, is_optional=index > 0 and not has_drafter
            )
            for index, location in enumerate(locations)
        ]
    )
