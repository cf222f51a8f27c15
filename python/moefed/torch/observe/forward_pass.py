"""One call of an observed module: its tokens' choices, its real tokens, and the usage that they add."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeAlias

import numpy as np
from torch import Tensor

from moefed.errors import InvalidInputError
from moefed.torch.observe.layouts import Credits
from moefed.usage import Flags, Indexes, Usage

TokenLocator: TypeAlias = Callable[[Indexes], Credits]

TRAINING_PRIORITY = (True, True)


class LayerPasses:
    """The calls of one layer's experts in one batch."""

    def __init__(self) -> None:
        self.passes: list[ForwardPass] = []
        self._has_positions: bool | None = None

    def clear_result(self) -> None:
        self._has_positions = None

    def has_positions(self) -> bool:
        """Return whether several tokens of one row have a gradient.

        Otherwise the experts' gradients are those of one vector for each row, as in a classifier's last layer.
        """
        if self._has_positions is None:
            pairs = np.concatenate([forward_pass.list_trained_positions() for forward_pass in self.passes], 1)
            rows, positions = pairs[:, np.argsort(pairs[0])]
            self._has_positions = bool(((rows[1:] == rows[:-1]) & (positions[1:] != positions[:-1])).any())
        return self._has_positions


@dataclass
class ForwardPass:
    """One call of a module. Its tensors are on the host."""

    token_count: int
    selection: Tensor | None
    """Each token's choices: [tokens, k] indexes, of which one out of range is a placeholder, or a multi-hot matrix.
    None chooses index 0."""
    mask: Tensor | None
    """The real tokens, as [rows, positions]. Without it, those are the tokens with a non-zero gradient."""
    locate_tokens: TokenLocator | None
    mask_indexes: Tensor | None = None
    """Each token's index in `mask`, if the module receives them in another order."""
    priority: tuple[bool, bool] = TRAINING_PRIORITY
    """Whether the model was in training mode, and whether no input was differentiable."""
    gradient_flags: Tensor | None = None
    """The tokens with a gradient in the last backward pass."""
    is_reached: bool = False
    """Whether a backward pass has reached it, or it counts without one."""
    layer: LayerPasses = field(default_factory=LayerPasses)
    counted_tokens: dict[Usage, Flags] = field(default_factory=dict)

    def find_real_tokens(self, gradient_flags: Tensor | None) -> tuple[Flags, Flags]:
        """Return the real tokens, and those with a gradient. A mask that the gradient contradicts is ignored."""
        has_gradient = np.ones(self.token_count, bool) if gradient_flags is None else gradient_flags.numpy()
        if self.mask is None:
            return has_gradient, has_gradient
        mask, order = self.mask.numpy(), slice(None) if self.mask_indexes is None else self.mask_indexes.numpy()
        is_real = mask.reshape(-1)[order]
        if gradient_flags is not None and (has_gradient & ~is_real).any():
            # A mask that marks the padding, as an additive one does, leaves the longest row without a real token.
            is_in_empty_row = np.repeat(~mask.any(1), mask.shape[1])[order]
            is_transposed = mask.T.reshape(-1)[order][has_gradient].all()
            if is_transposed or is_in_empty_row[has_gradient].any() or not is_real[has_gradient].any():
                return has_gradient, has_gradient
        return is_real, has_gradient

    def copy_gradient_flags(self, gradient: Tensor) -> Tensor | None:
        self.is_reached = True
        self.layer.clear_result()
        if gradient.numel() % self.token_count == 0:
            self.gradient_flags = gradient.reshape(self.token_count, -1).any(1).to("cpu", non_blocking=True)
        return self.gradient_flags

    def list_trained_positions(self) -> Indexes:
        """Return the row and the position of each real token that has a gradient, as [2, tokens]."""
        tokens = np.flatnonzero(np.logical_and(*self.find_real_tokens(self.gradient_flags)) & self.is_reached)
        if self.locate_tokens is None or not len(tokens) or (credits := self.locate_tokens(tokens)).positions is None:
            return np.zeros((2, 0), np.int64)
        return np.stack([credits.rows, credits.positions])

    def list_choices(self, size: int) -> Indexes:
        """Return [tokens, k] indexes, in which `size` stands for every placeholder, including the negative ones."""
        selection = np.zeros((self.token_count, 1), np.int64) if self.selection is None else self.selection.numpy()
        if selection.dtype == bool or (selection.shape[1] == size > 2 and selection.max() <= 1):
            selection = np.where(selection > 0, np.arange(size), size)
        return np.minimum(selection.astype(np.int64, copy=False).view(np.uint64), size).view(np.int64)

    def measure_usage(self, is_real: Flags, has_gradient: Flags, is_full: tuple[Flags, Flags], usage: Usage) -> Usage:
        """Fill `usage` from the tokens in `is_real`. `is_full` marks the experts with enough records and positions."""
        if self.selection is None and self.locate_tokens is None:
            usage.token_counts[0] += np.count_nonzero(is_real)
            return usage
        size = len(usage.token_counts)
        selection = self.list_choices(size)
        choices, real_choices = selection.reshape(-1), selection if is_real.all() else selection.compress(is_real, 0)
        usage.token_counts += np.bincount(real_choices.reshape(-1), minlength=size)[:size]
        if self.mask is None:
            usage.has_output_gradient |= usage.token_counts > 0
        else:
            usage.has_output_gradient |= np.bincount(selection[has_gradient].reshape(-1), minlength=size)[:size] > 0
        is_needed = (usage.token_counts > 0) & ~np.logical_and(*is_full)
        if self.locate_tokens is None or not is_needed.any():
            return usage
        needed_choices = np.flatnonzero(np.append(is_needed, False).take(choices))
        tokens = needed_choices // selection.shape[1]
        is_trained = (is_real & has_gradient).take(tokens)
        if not is_trained.any():
            return usage
        try:
            credits = self.locate_tokens(tokens[is_trained])
            has_positions = credits.positions is not None and self.layer.has_positions()
        except InvalidInputError as error:
            usage.error = type(error)(*error.args)
            return usage
        indexes = choices.take(needed_choices[is_trained])[credits.selection]
        is_incomplete = ~is_full[0][indexes]
        usage.add_records(indexes[is_incomplete], credits.keys[is_incomplete])
        if has_positions:
            usage.positions.add_keys(indexes, credits.keys.min(1) + credits.positions)
        return usage
