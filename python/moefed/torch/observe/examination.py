"""Replays one batch, and finds the rows of each claim's tokens, or the fault that refuses the model."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field, replace

import numpy as np
import torch
from numpy.typing import NDArray

from moefed.torch.observe.batches import Batch, BatchTracker
from moefed.torch.observe.description import (
    MANUAL_ADVICE,
    ROW_ORDERS,
    ModelDescription,
    TokenOrder,
    find_declared,
    format_remedy,
)
from moefed.torch.observe.layouts import ROUTED_ROLES, Assignment, Claim, Origin
from moefed.torch.observe.replay import ProbedModules, Replay, replay_batch
from moefed.torch.observe.row_moves import Move
from moefed.torch.observe.row_swaps import contradicts_row_order, has_partner_rows
from moefed.torch.observe.shadow import SavedCall


@dataclass
class Findings:
    orders: dict[Origin, TokenOrder | None] = field(default_factory=dict)
    """None if the tokens are in no order of rows."""
    traces: dict[tuple[Origin, int], dict[int, Assignment]] = field(default_factory=dict)
    """By the origin, the token count and the index of a branch's call."""
    missed_origins: set[Origin] = field(default_factory=set)
    """Those of the real pass that the replay did not have."""
    missed_moves: Set[Move] = frozenset()
    """The permutations of the real pass that the replay did not make, so that it proves nothing about that pass."""
    assumed_origin: Origin | None = None
    """The first tensor of experts' tokens in which autograd found no input, or may have missed one."""
    is_partly_traced: bool = False
    """Whether autograd found an input in `assumed_origin`."""
    fault: str | None = None
    replay_error: str | None = None

    def count_orders(self) -> int:
        return -1 if self.fault else sum(order is not None for order in self.orders.values())

    def find_trace(self, claim: Claim) -> Assignment:
        """Checkpointing repeats calls, so an index matters only among several calls of one size."""
        traces = self.traces.get((claim.origin, claim.token_count), {})
        return next(iter(traces.values())) if len(traces) == 1 else traces.get(claim.call_index)


class Examiner:
    def __init__(self, description: ModelDescription, batches: BatchTracker, probed: ProbedModules) -> None:
        self._description, self._batches, self._probed = description, batches, probed
        self.token_orders: dict[str, TokenOrder] = {}
        """The last order that was found for each path."""
        self.claims: list[Claim] = []
        """Those that the observers have made in the running replay."""
        self._random = np.random.default_rng(0)
        self._offloads_tensors = False

    def examine_batch(
        self, batch: Batch, row_axis: int, known_orders: Mapping[Origin, TokenOrder | None], moves: Set[Move]
    ) -> Findings:
        """The replay must repeat `moves`."""
        try:
            with replay_batch(
                batch, row_axis, self._batches, self._probed, self._random, self._offloads_tensors
            ) as replay:
                findings = Findings(replay_error=replay.error)
                if moves and replay.error is None:
                    missed_moves = moves - replay.move_recorder.collect_moves()
                    findings.missed_moves = {move for move in missed_moves if move.is_permutation}
                if moves or batch.has_row_list:
                    replay.max_probe_count = math.inf  # A move may affect as few as two rows.
                findings.fault = self._find_module_fault(replay)
                if findings.fault is None and batch.distinct_record_count > 1:
                    self._examine_claims(batch, replay, known_orders, findings)
            if findings.fault is None and (origin := findings.assumed_origin) and origin not in known_orders:
                del replay
                if self._contradicts_order(batch, row_axis, origin, findings):
                    findings.fault = describe_misplaced_tokens(batch.input_name, origin)
            return findings
        except Exception as error:
            if self._offloads_tensors or not isinstance(error, torch.OutOfMemoryError):
                return Findings(replay_error=repr(error))
        finally:
            self.claims = []
        # Unlike training, a replay keeps the activations of a frozen encoder.
        self._offloads_tensors = True
        return self.examine_batch(batch, row_axis, known_orders, moves)

    def _contradicts_order(self, batch: Batch, row_axis: int, origin: Origin, findings: Findings) -> bool:
        row_count, order = len(batch.record_keys), findings.orders[origin]

        def measure_rows(saved_call: SavedCall) -> NDArray[np.float32] | None:
            self.claims, copy = [], replace(batch, saved_call=saved_call)
            with replay_batch(
                copy, row_axis, self._batches, self._probed, self._random, self._offloads_tensors, measures_values=True
            ):
                claims = self.claims[::-1] if saved_call.warm_up_count else self.claims
                projection = next((claim.projection for claim in claims if claim.origin == origin), None)
            if projection is None or projection.numel() % row_count:
                return None
            values = projection.numpy(force=True)
            return values.reshape(row_count, -1) if order == "batch_first" else values.reshape(-1, row_count).T

        assert batch.saved_call is not None
        detect_moved_rows = has_partner_rows if findings.is_partly_traced else contradicts_row_order
        return detect_moved_rows(batch.saved_call, row_axis, batch.has_row_list, measure_rows, self._random)

    def _find_module_fault(self, replay: Replay) -> str | None:
        if (module := replay.find_bypassed_module(self.claims)) is not None:
            return (
                f"the model uses parameters of {self._probed.paths[module]!r} outside of that module's calls, where "
                f"their tokens cannot be counted; call the module itself, or {MANUAL_ADVICE}"
            )
        for path in (self._probed.paths[table] for table in replay.word_tables):
            other_paths = [other for other in self._description.position_tables or () if other != path]
            return (
                f"{path!r} is taken for a table of positions, which is sent whole, but it is indexed by data; to "
                f"withhold its rare rows, {format_remedy(f'position_tables={other_paths}')}"
            )
        return None

    def _examine_claims(
        self, batch: Batch, replay: Replay, known_orders: Mapping[Origin, TokenOrder | None], findings: Findings
    ) -> None:
        claims, row_count = list(self.claims), len(batch.record_keys)
        # The model's output locates the branches that bypass the experts.
        for output in (it for it in replay.outputs[:1] if len(it) == row_count and self._probed.branches):
            claims.append(Claim(Origin("branch input", "", "output"), row_count, "batch_first", True, True, output))
        units_by_input = self._group_claims(claims, replay, findings)
        probed_claims = [claim for units in units_by_input.values() for unit in units for claim in unit]
        origins = [claim.origin for claim in probed_claims]
        findings.orders |= {origin: known_orders.get(origin) for origin in origins}
        misplaced_inputs: set[str] = set()
        for name, units in () if known_orders.keys() >= set(origins) else units_by_input.items():
            # An input that has as many rows as the batch by chance, such as one image's patches, proves nothing.
            findings.orders |= {unit[0].origin: None for unit in units}
            needs_probe = name in misplaced_inputs and any(unit[0].origin.role in ROUTED_ROLES for unit in units)
            if needs_probe and not replay.list_target_rows(_list_verified(probed_claims, findings), name):
                misplaced_inputs.remove(name)
            if units and name not in misplaced_inputs:
                misplaced_inputs |= self._find_orders(replay, name, units, findings)
        for origin, order in findings.orders.items():
            findings.fault = findings.fault or self._describe_fault(batch, origin, order)
        # Only the first layer is tested, because a capacity limit makes later layers' rows affect each other.
        first_claim = next((claim for claim in claims if claim.origin.role == "experts"), None)
        if first_claim and first_claim.projection in replay.mode.untraced_projections and not batch.has_mixed_rows:
            findings.is_partly_traced = findings.assumed_origin is None
            findings.assumed_origin = findings.assumed_origin or first_claim.origin
        if findings.fault is None:
            _trace_branches(batch, replay, [claim for claim in claims if claim.projection is not None], findings)

    def _group_claims(self, claims: list[Claim], replay: Replay, findings: Findings) -> dict[str, list[list[Claim]]]:
        """Return the units to probe, by the first input that they depend on. Decide the others' orders."""
        claims_by_origin: dict[Origin, dict[int, Claim]] = defaultdict(dict)
        for claim in claims:
            claims_by_origin[claim.origin][id(claim.projection)] = claim
        units_by_input: dict[str, list[list[Claim]]] = {name: [] for name in replay.row_inputs}
        for origin, distinct_claims in claims_by_origin.items():
            unit = list(distinct_claims.values())
            is_traced = origin.role == "branch" and "traced" in (
                self.token_orders.get(origin.path),
                self.find_declared_order(origin),
            )
            if is_traced or any(claim.order == "traced" for claim in unit):
                findings.orders[origin] = None
            elif names := {claim: name for claim in unit if (name := replay.find_row_input(claim))}:
                units_by_input[next(it for it in units_by_input if it in names.values())].append(list(names))
            else:
                findings.orders[origin] = None if origin.role == "branch" else self.assume_order(unit[0])
                if origin.role == "experts":
                    findings.assumed_origin = findings.assumed_origin or origin
        return units_by_input

    def find_declared_order(self, origin: Origin) -> TokenOrder | None:
        order = None if origin.role == "branch input" else find_declared(self._description.token_orders, origin.path)
        return order if origin.role == "branch" or order in ROW_ORDERS else None

    def assume_order(self, claim: Claim) -> TokenOrder | None:
        """Return the order of a tensor in which the client first sees the batch, so that `add_records` describes it."""
        if claim.order not in ROW_ORDERS:
            return None
        if (declared_order := self.find_declared_order(claim.origin)) in ROW_ORDERS:
            return declared_order
        return claim.order if claim.has_row_axis or claim.origin.role == "manual" else None

    def _find_orders(self, replay: Replay, name: str, units: Sequence[list[Claim]], findings: Findings) -> set[str]:
        """Find the orders of `units` in the rows of the input `name`. Return the inputs that contradict those orders.

        A unit is the claims of one origin. All are probed together, and a group with a fault is bisected.
        """
        orders = [self._propose_order(unit[0]) for unit in units]
        candidates = [orders]
        if len(units) == 1 and units[0][0].origin.has_positions:
            candidates += [[order] for order in ROW_ORDERS if order != orders[0]]
        for orders in candidates:
            claims = [(claim, order) for unit, order in zip(units, orders, strict=True) for claim in unit]
            if name not in (misplaced_inputs := replay.find_misplaced_inputs(claims, name)):
                findings.orders |= {claim.origin: order for claim, order in claims}
                return misplaced_inputs
            replay.max_probe_count = math.inf  # The bisection must not lose the fault by chance.
        if len(units) == 1:
            return set()
        halves = units[: len(units) // 2], units[len(units) // 2 :]
        return {other for half in halves for other in self._find_orders(replay, name, half, findings)}

    def _propose_order(self, claim: Claim) -> TokenOrder:
        orders = self.find_declared_order(claim.origin), self.token_orders.get(claim.origin.path), claim.order
        return next(order for order in orders if order in ROW_ORDERS)

    def _describe_fault(self, batch: Batch, origin: Origin, order: TokenOrder | None) -> str | None:
        declared_order, name = self.find_declared_order(origin), repr(origin.path or "the model")
        if declared_order in ROW_ORDERS and order != declared_order and (order or origin.role == "branch"):
            remedy = format_remedy(f"token_orders={{{origin.path!r}: {order or 'traced'!r}}}")
            return f"the tokens of {name} are declared as {declared_order!r}, which autograd contradicts; {remedy}"
        return (
            describe_misplaced_tokens(batch.input_name, origin)
            if order is None and origin.role in ROUTED_ROLES
            else None
        )


def describe_misplaced_tokens(input_name: str | None, origin: Origin) -> str:
    return (
        f"cannot tell which records reached the experts of {origin.path or 'the model'}: their tokens are not in the "
        f"order of the rows of {input_name or 'the input'}. Sort, repeat, concatenate, split or unpad rows before "
        "the model is called, and pass their identifiers to add_records in that order. If the model mixes rows, call "
        f"add_records(ids, partner_ids). If another input or axis has the rows, "
        f"{format_remedy('batch_input=..., batch_axis=...')}"
    )


def _list_verified(claims: list[Claim], findings: Findings) -> list[tuple[Claim, TokenOrder]]:
    return [(claim, order) for claim in claims if (order := findings.orders[claim.origin]) in ROW_ORDERS]


def _trace_branches(batch: Batch, replay: Replay, claims: list[Claim], findings: Findings) -> None:
    verified = _list_verified(claims, findings)
    branches = (it for it in claims if it.origin.role == "branch" and findings.orders[it.origin] not in ROW_ORDERS)
    trained_claims = [claim for claim in branches if batch.may_have_gradient(claim.origin.path, claim.origin.source)]
    for claim, trace in replay.trace_branches(trained_claims, verified):
        findings.traces.setdefault((claim.origin, claim.token_count), {})[claim.call_index] = trace
        findings.orders[claim.origin] = trace if isinstance(trace, str) else None
