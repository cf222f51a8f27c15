"""The callback for the `Trainer` of transformers, and for its subclasses, such as TRL's."""

import hashlib
import inspect
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from accelerate.data_loader import DataLoaderDispatcher  # type: ignore[import-untyped]
from transformers import PreTrainedModel, Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments
from transformers.core_model_loading import revert_weight_conversion

from moefed.errors import InvalidInputError
from moefed.torch.loop.framework import DEFAULT_ID_COLUMN, FrameworkRun, count_rows, has_id_column
from moefed.torch.loop.training_round import TrainingRound
from moefed.usage import encode_identifier

PACKED_ID_LENGTH = 128
"""The batches of a stream are concatenated, so they need one shape. A longer identifier is replaced by its hash."""


class DeadlineCallback(TrainerCallback):
    """Makes one `Trainer.train` the training of `training_round`.

    It continues the previous round's pass and optimizer state, names each batch's records from the dataset's
    `id_column`, and ends training, without a further evaluation or checkpoint, when the upload must start.
    """

    def __init__(
        self, training_round: TrainingRound, *, id_column: str = DEFAULT_ID_COLUMN, background: bool = False
    ) -> None:
        self._training_round, self._id_column, self._background = training_round, id_column, background
        self._trainer: Any = None
        """Set during `Trainer.train`."""

    def on_init_end(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        if _has_default_epoch_count(args):
            args.num_train_epochs = 1

    def on_train_begin(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        loader, optimizer = keywords["train_dataloader"], keywords["optimizer"]
        # accelerate wraps both.
        loader, optimizer = getattr(loader, "base_dataloader", loader), getattr(optimizer, "optimizer", optimizer)
        if args.load_best_model_at_end:
            _check_checkpoint_names(keywords["model"])
        self._trainer = _find_calling_trainer()
        dataset = self._trainer.train_dataset
        columns, kept_columns = (getattr(it, "column_names", None) or () for it in (dataset, loader.dataset))
        if kept_columns and self._id_column in set(columns) - set(kept_columns):
            # The Trainer has removed the unused columns of a `datasets.Dataset`. A DataLoader refuses the assignment.
            vars(loader)["dataset"] = dataset.select_columns([*kept_columns, self._id_column])
        is_dispatched = isinstance(keywords["train_dataloader"], DataLoaderDispatcher)
        self._packs_ids = is_dispatched and args.world_size > 1
        loader.collate_fn = _IdCollator(loader.collate_fn, self._id_column, self._packs_ids)
        # An earlier callback's replacement stays if its `Trainer.train` raised an exception.
        owner = getattr(self._trainer.compute_loss, "__self__", None)
        self._original_loss: Any = (
            owner._original_loss if isinstance(owner, DeadlineCallback) else self._trainer.compute_loss
        )
        self._trainer.compute_loss = self._compute_loss
        self._run = FrameworkRun(self._training_round, self._background, self._id_column, [loader], [optimizer])
        self._skipped_batch_count = 0 if args.ignore_data_skip else state.global_step * args.gradient_accumulation_steps

    def _compute_loss(self, model: torch.nn.Module, inputs: Mapping[str, Any], *arguments: Any, **keywords: Any) -> Any:
        if model.training and self._id_column in inputs:
            if self._packs_ids and getattr(ids := inputs[self._id_column], "dtype", None) == torch.int32:
                inputs = {**inputs, self._id_column: _unpack_ids(ids.cpu().numpy())}
            self._training_round.add_records(inputs[self._id_column])
        elif not model.training:
            inputs = {self._id_column: torch.zeros(0, dtype=torch.int64), **inputs}
        return self._original_loss(model, _Columns(inputs, self._id_column), *arguments, **keywords)

    def on_substep_end(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        self._run.count_batch()

    def on_step_end(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        self._run.count_batch()
        control.should_training_stop |= not self._run.has_time_for_step()
        self._skip_late_validation(args, control)

    def on_epoch_end(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        # `Trainer.add_callback` does not call `on_init_end`.
        control.should_training_stop |= _has_default_epoch_count(args) and args.max_steps <= 0
        self._skip_late_validation(args, control)

    def _skip_late_validation(self, args: Any, control: TrainerControl) -> None:
        if control.should_evaluate or control.should_save:
            row_count = count_rows(self._trainer.eval_dataset) if control.should_evaluate else 0
            if not self._run.has_time_for_validation(row_count / (args.eval_batch_size * args.world_size)):
                control.should_evaluate = control.should_save = False

    def on_evaluate(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        if self._trainer is not None:
            self._run.record_validation()

    def on_train_end(self, args: Any, state: TrainerState, control: TrainerControl, **keywords: Any) -> None:
        # The Trainer itself skips a resumed checkpoint's batches, so the pass must not advance before it does.
        self._run.advance_passes(self._skipped_batch_count)
        self._run.finish_run()
        del self._trainer.compute_loss
        if self._original_loss != self._trainer.compute_loss:
            self._trainer.compute_loss = self._original_loss
        self._trainer = None


def _has_default_epoch_count(arguments: TrainingArguments) -> bool:
    """Only the default is this very object, so a caller's own 3 or 3.0 is not taken for it."""
    return arguments.num_train_epochs is TrainingArguments.num_train_epochs


def _check_checkpoint_names(model: torch.nn.Module) -> None:
    """The Trainer saves the checkpoint's original names, and restores only those that the model has too."""
    if not isinstance(model, PreTrainedModel):
        return
    shapes = {name: torch.empty_like(tensor, device="meta") for name, tensor in model.state_dict().items()}
    if names := sorted(shapes.keys() - revert_weight_conversion(model, dict(shapes)).keys()):
        raise InvalidInputError(
            f"load_best_model_at_end would restore only a part of the model, because its checkpoints have no tensor "
            f"{names[0]}. Set load_best_model_at_end=False; `moefed settings set --best-metric` keeps the best version"
        )


def _find_calling_trainer() -> Trainer:
    """No event passes the Trainer to a callback, and it alone has the dataset with all its columns."""
    callers = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return next(caller for caller in callers if isinstance(caller, Trainer))


class _Columns(dict[str, Any]):
    """An example or a batch, whose identifiers only an access by name finds. Collators and `model(**batch)` iterate."""

    def __init__(self, columns: Mapping[str, Any], id_column: str | None = None) -> None:
        super().__init__((name, value) for name, value in columns.items() if name != id_column)
        self._hidden = {name: value for name, value in columns.items() if name == id_column}

    def __missing__(self, name: str) -> Any:
        if name not in self._hidden:
            raise KeyError(
                f"the batch has no column {name!r}, only {list(self)}. If that is the dataset's identifier, pass "
                f"id_column={name!r} to DeadlineCallback; packing removes it"
            )
        return self._hidden[name]

    def get(self, name: str, default: Any = None) -> Any:
        return super().get(name, self._hidden.get(name, default))

    def pop(self, name: str, *default: Any) -> Any:
        if name in self or (default and name not in self._hidden):
            return super().pop(name, *default)
        return self[name]


@dataclass
class _IdCollator:
    collate: Callable[[list[Any]], Any]
    id_column: str
    packs_ids: bool

    def __call__(self, examples: list[Any]) -> Any:
        if not has_id_column(examples[0], self.id_column):
            return self.collate(examples)
        batch = self.collate([_Columns(example, self.id_column) for example in examples])
        ids = [example[self.id_column] for example in examples]
        is_int64 = all(isinstance(it, int) and abs(it) < 2**63 for it in ids)
        column = batch.get(self.id_column, torch.tensor(ids) if is_int64 else ids)
        # accelerate reads the size of a stream's batch from its first value.
        return {**batch, self.id_column: _pack_ids(column) if self.packs_ids else column}


def _pack_ids(ids: Any) -> torch.Tensor:
    """accelerate dispatches only tensors. The result is int32 if it has each identifier's bytes, padded with -1."""
    if isinstance(ids, torch.Tensor):
        return ids.long() if ids.dtype == torch.int32 else ids
    identifiers = np.array(ids, object)
    packed = np.full((*identifiers.shape, PACKED_ID_LENGTH), -1, np.int32)
    for index, identifier in np.ndenumerate(identifiers):
        if len(data := encode_identifier(identifier)) > PACKED_ID_LENGTH:
            data = hashlib.sha256(data).digest()
        packed[index][: len(data)] = list(data)
    return torch.from_numpy(packed)


def _unpack_ids(packed: Any) -> Any:
    return list(map(_unpack_ids, packed)) if packed.ndim > 1 else bytes(packed[packed >= 0].tolist())
