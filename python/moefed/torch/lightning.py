"""The callback for Lightning."""

from typing import Any

from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.loops.utilities import _parse_loop_limits

from moefed.torch.loop.framework import DEFAULT_ID_COLUMN, FrameworkRun, has_id_column
from moefed.torch.loop.training_round import TrainingRound


def _has_default_max_epochs(trainer: Trainer) -> bool:
    """Lightning sets 1000 before any hook if the caller sets no limit. Only its identity differs from a caller's."""
    return trainer.max_epochs == 1000 and any(trainer.max_epochs is it for it in _parse_loop_limits.__code__.co_consts)


class DeadlineCallback(Callback):
    """Makes one `Trainer.fit` the training of `training_round`.

    It continues the previous round's pass and optimizer state, names each batch's records from its key `id_column`,
    skips a validation that would make the site late, and ends training when the upload must start. Lightning ignores
    that request until it has reached `min_epochs` and `min_steps`.
    """

    def __init__(
        self, training_round: TrainingRound, *, id_column: str = DEFAULT_ID_COLUMN, background: bool = False
    ) -> None:
        self._training_round, self._id_column, self._background = training_round, id_column, background
        self._has_limited_epochs = False

    def setup(self, trainer: Trainer, pl_module: LightningModule, stage: str) -> None:
        if stage == "fit" and _has_default_max_epochs(trainer):
            trainer.fit_loop.max_epochs = max(trainer.current_epoch + 1, trainer.min_epochs or 0)
            self._has_limited_epochs = True

    def on_train_epoch_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        if self._has_limited_epochs and trainer.global_step < (trainer.min_steps or 0):
            trainer.fit_loop.max_epochs = max(trainer.max_epochs or 0, trainer.current_epoch + 2)

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._step_count, self._validation_limit = trainer.global_step, trainer.limit_val_batches
        self._has_validation = trainer.enable_validation
        fetcher: Any = trainer.fit_loop._data_fetcher
        self._fetcher, loaders = fetcher, fetcher.combined_loader.flattened
        self._run = FrameworkRun(self._training_round, self._background, self._id_column, loaders, trainer.optimizers)
        if trainer.ckpt_path is not None:
            progress: Any = trainer.fit_loop.epoch_loop.batch_progress
            self._run.advance_passes(progress.total.processed)
        # The loaders' workers began to read before any hook could replace the samplers.
        iter(fetcher)

    def on_train_epoch_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        # `reload_dataloaders_every_n_epochs` replaces the fetcher. Lightning restarts its iterator after this hook.
        fetcher: Any = trainer.fit_loop._data_fetcher
        if fetcher is not self._fetcher:
            self._fetcher = fetcher
            self._run.replace_loaders(fetcher.combined_loader.flattened)

    def on_train_batch_start(self, trainer: Trainer, pl_module: LightningModule, batch: Any, batch_idx: int) -> None:
        if has_id_column(batch, self._id_column):
            self._training_round.add_records(batch[self._id_column])

    def on_train_batch_end(self, trainer: Trainer, *arguments: Any, **keywords: Any) -> None:
        self._run.count_batch()
        # With gradient accumulation, only some batches end with a step.
        if trainer.global_step > self._step_count:
            self._step_count = trainer.global_step
            trainer.should_stop |= not self._run.has_time_for_step()
            if self._has_validation:
                has_time = self._run.has_time_for_validation(sum(trainer.num_val_batches))
                trainer.limit_val_batches = self._validation_limit if has_time else 0
                # These would raise an error for the metric that the validation logs.
                monitors: list[Any] = [*trainer.early_stopping_callbacks, *trainer.lr_scheduler_configs]
                for monitor in monitors:
                    monitor.strict = monitor.strict and has_time

    def on_validation_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        if trainer.state.fn == "fit" and not trainer.sanity_checking:
            self._run.record_validation()

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._run.finish_run()
        trainer.limit_val_batches = self._validation_limit
