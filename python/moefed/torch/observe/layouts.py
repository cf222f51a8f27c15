"""Maps the tokens of an MoE layer to the batch's records. The model keeps the rows' order up to its routers."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from torch import Tensor

from moefed.errors import InvalidInputError
from moefed.torch.observe.batches import Batch
from moefed.torch.observe.description import ModelDescription, TokenOrder, find_declared, format_remedy
from moefed.usage import KEY_BITS, Flags, Indexes, Keys, rank_duplicates


class Credits(NamedTuple):
    selection: Indexes | Flags | slice
    """Selects, from the tokens that were looked up, the one for each row of `keys`."""
    keys: Keys
    rows: Indexes
    """Equal for the tokens that one record has in one row."""
    positions: Indexes | None
    """None if a row is one token."""


class TokenOrders:
    """The order of each layer's tokens: as declared, or else as its shapes show."""

    def __init__(self, description: ModelDescription) -> None:
        self._description = description
        self.observed: dict[str, TokenOrder] = {}

    def find_order(self, layer: str, axes: Sequence[int], batch: Batch) -> TokenOrder:
        """`axes` are those of the layer's two leading axes whose length is the number of rows."""
        if (order := find_declared(self._description.token_orders, layer)) is not None:
            return order
        if len(axes) == 1:
            self.observed[layer] = "sequence_first" if axes[0] else "batch_first"
        elif layer not in self.observed and self._description.batch_axis is None and len(axes) == 2:
            remedy = format_remedy(f"token_orders={{{layer!r}: ORDER}}")
            raise InvalidInputError(
                f"a batch has as many rows as positions, and the model has a module with batch_first=False, so the "
                f"order of the tokens in {layer!r} is unknown; {remedy}, with 'batch_first' or 'sequence_first'"
            )
        return self.observed.get(layer, "sequence_first" if axes and batch.row_axes == (1,) else "batch_first")


class TokenLayout:
    """The tokens of one call in `layer`, whose hooked ancestors are `paths`, innermost first."""

    def __init__(self, batch: Batch, layer: str, paths: Sequence[str], orders: TokenOrders) -> None:
        self.batch, self._layer, self._orders = batch, layer, orders
        self._shapes = [batch.shapes[path] for path in paths if path in batch.shapes]
        # In an encoder-decoder model, the encoder and the decoder each have their own mask.
        self._mask = next((batch.masks[path] for path in paths if path in batch.masks), None)

    def _find_grid(self, token_count: int, own_shape: Sequence[int]) -> tuple[int, ...]:
        """Return the leading axes of the innermost shape that divides `token_count` tokens over several axes."""
        grids = (tuple(shape[:end]) for shape in (own_shape[:-1], *self._shapes) for end in range(2, len(shape) + 1))
        return next((grid for grid in grids if math.prod(grid) == token_count), ())

    def get_mask(self, token_count: int) -> Tensor | None:
        """Return the mask if it has the shape of the tokens."""
        return self._mask if self._mask is not None and self._mask.shape == self._find_grid(token_count, ()) else None

    def get_record_keys(self) -> Keys:
        if isinstance(self.batch.record_keys, str):
            raise InvalidInputError(self.batch.record_keys)
        return self.batch.record_keys

    def is_divisible(self, token_count: int) -> bool:
        """Return whether `token_count` tokens can be the same number for each identifier."""
        keys = self.batch.record_keys
        if isinstance(keys, str) or not keys.size:
            return False
        return token_count == keys[..., 0].size if keys.ndim == 3 else token_count % len(keys) == 0

    def is_whole_batch(self, shape: Sequence[int], token_count: int) -> bool:
        """Return whether the shapes suggest that a tensor of `shape`, with `token_count` tokens, has every row."""
        has_rows = len(self.batch.record_keys) in shape[:1]
        return self.is_divisible(token_count) and (has_rows or bool(self._find_grid(token_count, ())))

    def locate_tokens(self, token_count: int, shape: Sequence[int], tokens: Indexes) -> Credits:
        """Return the records of `tokens`, which index the `token_count` tokens of a tensor of `shape`."""
        keys = self.get_record_keys()
        if not self.is_divisible(token_count):
            raise InvalidInputError(
                f"add_records received {keys[..., 0].size} identifiers, which do not match a layer's {token_count} "
                "tokens. If the model selects or splits its rows, do that before it is called, and name each call's "
                "rows. For rows that mix several records, call add_records(ids, partner_ids)"
            )
        row_count, grid = len(keys), self._find_grid(token_count, shape)[:2]
        order: TokenOrder = "batch_first"
        if 1 < row_count < token_count:
            axes = [axis for axis, length in enumerate(grid) if length == row_count]
            order = self._orders.find_order(self._layer, axes, self.batch)
        if order == "batch_first":
            rows, positions = divmod(tokens, token_count // row_count)
        else:
            positions, rows = divmod(tokens, row_count)
        if keys.ndim == 3:
            ranks, members = rank_duplicates(keys[..., 0].reshape(-1)).reshape(keys.shape[:2]), keys[rows, positions]
            return Credits(slice(None), members, rows << KEY_BITS | members[:, 0], ranks[rows, positions])
        if order == "batch_first" and (mask := self.get_mask(token_count)) is not None:
            # Left padding shifts a record's tokens by another amount in each batch.
            positions = mask.numpy().cumsum(1)[rows, positions] - 1
        return Credits(slice(None), keys[rows], rows, positions if token_count > row_count else None)
