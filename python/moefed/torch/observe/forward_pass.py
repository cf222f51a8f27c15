"""One call of an observed module: its tokens' choices, its real tokens, and the usage that they add."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeAlias

import numpy as np
from torch import Tensor

from moefed.errors import InvalidInputError
from moefed.torch.observe.layouts import Credits
from moefed.usage import Flags, Indexes, Usage

TokenLocator: TypeAlias = Callable[[Indexes], Credits | None]

TRAINING_PRIORITY = (True, True)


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
    direct_flags: list[Tensor] = field(default_factory=list)
    """For each backward pass of a model with a BatchNorm, the tokens whose gradient is not only from its statistics."""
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
        if gradient.numel() % self.token_count:
            return None
        self.gradient_flags = self._find_nonzero_tokens(gradient)
        return self.gradient_flags

    def add_direct_gradient(self, gradient: Tensor) -> None:
        if gradient.numel() % self.token_count == 0:
            self.direct_flags.append(self._find_nonzero_tokens(gradient))

    def _find_nonzero_tokens(self, gradient: Tensor) -> Tensor:
        return gradient.reshape(self.token_count, -1).any(1).to("cpu", non_blocking=True)

    def list_choices(self, size: int) -> Indexes:
        """Return [tokens, k] indexes, in which `size` stands for every placeholder, including the negative ones."""
        selection = np.zeros((self.token_count, 1), np.int64) if self.selection is None else self.selection.numpy()
        if selection.dtype == bool or (selection.shape[1] == size > 2 and selection.max() <= 1):
            selection = np.where(selection > 0, np.arange(size), size)
        return np.minimum(selection.astype(np.int64, copy=False).view(np.uint64), size).view(np.int64)

    def measure_usage(self, is_real: Flags, has_gradient: Flags, total: Usage, usage: Usage) -> Usage:
        """Fill `usage` from the tokens in `is_real`, without the records that `total` no longer needs."""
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
        is_needed = (usage.token_counts > 0) & ~(total.records.is_full & total.positions.is_full)
        if self.locate_tokens is None or not is_needed.any():
            return usage
        needed_choices = np.flatnonzero(np.append(is_needed, False).take(choices))
        tokens = needed_choices // selection.shape[1]
        is_trained = (is_real & has_gradient).take(tokens)
        if self.direct_flags:
            is_trained &= np.any([it.numpy() for it in self.direct_flags], 0).take(tokens)
        tokens, indexes = tokens[is_trained], choices.take(needed_choices[is_trained])
        try:
            credits = self.locate_tokens(tokens) if len(tokens) else None
        except InvalidInputError as error:
            usage.error = type(error)(*error.args)
            return usage
        if credits is not None:
            indexes = indexes[credits.selection]
            is_incomplete = ~total.records.is_full[indexes]
            usage.add_records(indexes[is_incomplete], credits.keys[is_incomplete])
            if credits.positions is not None:
                usage.positions.add_keys(indexes, credits.keys.min(1) + credits.positions)
        return usage
