"""Repeats a batch's forward pass on a shadow, and measures with autograd which rows each observed tensor depends on.

The observers run as in the real pass, so the claims that are measured are made by the code that counts.

A *probe* is one backward pass from the tokens of some of the records. Each record has a *code*, the set of probes that
include it. No code contains another, so a token of another record shows as a gradient outside a probe's rows.
"""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.autograd.graph import GradientEdge
from torch.nn import Module

from moefed.torch import _compat
from moefed.torch.observe.batches import Batch, BatchTracker
from moefed.torch.observe.calls import Call, list_elements, list_outputs, list_tensors
from moefed.torch.observe.dependencies import DependencyMode
from moefed.torch.observe.description import TokenOrder
from moefed.torch.observe.hooks import replace_tensor
from moefed.torch.observe.layouts import Assignment, Claim, compute_rows
from moefed.torch.observe.row_moves import MoveRecorder
from moefed.torch.observe.shadow import Shadow, ValueCopier
from moefed.usage import Flags, Indexes, Keys

MAX_ORDER_PROBE_COUNT = 3
"""Gives three codes, so one verification finds each misplaced row with a probability of at least 2/3."""
MAX_DIFFUSE_SHARE = 1 / 3
"""Batch statistics give every other row a small gradient. Rows that are misplaced at random give a share of 1."""
MIN_DIFFUSE_SAMPLE_COUNT = 32
MIN_DESCENT_COUNT = 4
ATTENTION_MASK_NAME = re.compile("att|causal|pad")


@dataclass(frozen=True)
class ProbedModules:
    paths: dict[Module, str]
    branches: set[Module] = field(default_factory=set)
    position_tables: set[Module] = field(default_factory=set)
    experts: dict[Module, list[tuple[Module, str]]] = field(default_factory=dict)
    """For each observed module of experts, the owners and names of their parameters."""


class _InputCopier(ValueCopier):
    def __init__(self, replacements: Sequence[tuple[Tensor, Tensor]]) -> None:
        super().__init__()
        for tensor, replacement in replacements:
            self._remember_copy(tensor, replacement)


class Replay:
    def __init__(self, batch: Batch, shadow: Shadow, random: np.random.Generator) -> None:
        self._batch, self._shadow, self._random = batch, shadow, random
        self._keys: Keys = np.zeros((0, 1), np.int64) if isinstance(batch.record_keys, str) else batch.record_keys
        self.mode = DependencyMode(shadow, len(self._keys) if batch.row_axes == (0,) else 0)
        self.move_recorder = MoveRecorder(len(self._keys))
        self.row_inputs: dict[str, Tensor] = {}
        """For each input with an axis as long as the batch, a leaf with an element for each identifier or row."""
        self.outputs: list[Tensor] = []
        """The projections of the outputs that have an axis."""
        self.max_probe_count: float = MAX_ORDER_PROBE_COUNT
        self.word_tables: list[Module] = []
        """The position tables whose indexes are data."""
        self.error: str | None = None
        """The exception that ended the forward pass."""
        self._other_inputs: list[Tensor] = []
        self._expert_parameters: dict[Tensor, Module] = {}
        self._reached_bits: dict[Any, int] = {None: 0}

    def prepare_call(self, call: Call, row_axis: int) -> Call:
        """Return `call` with inputs that depend on leaves. The batch's own input comes first in `row_inputs`."""
        tensors, replacements = call.list_named_tensors(), {}
        for name in sorted(tensors, key=lambda name: name != self._batch.input_name):
            tensor = tensors[name]
            if (
                id(tensor) in replacements
                or tensor.layout != torch.strided
                or tensor.is_complex()
                or not tensor.numel()
            ):
                continue
            if _is_token_mask(name, tensor) and name != self._batch.input_name:
                continue
            if self._batch.has_row_list and len(elements := list_elements(tensors, name)) == len(self._keys):
                leaf = self.row_inputs[name] = _create_leaf((len(elements), 1), tensor.device)
                for element, row in zip(elements, leaf, strict=True):
                    replacements[id(element)] = element, self.mode.attach_leaf(element, row)
                continue
            axis = next((it for it in (row_axis, 0) if tensor.shape[it : it + 1] == self._keys.shape[:1]), None)
            if axis is None and name != self._batch.input_name and tensor.dtype in (torch.int32, torch.int64):
                continue  # Indexes without a row axis, such as positions, are not data.
            is_packed = self._keys.shape[:-1] == (tensor.shape[:2][::-1] if axis else tensor.shape[:2])
            shape = (1, 1) if axis is None else (len(self._keys), self._keys[0, ..., 0].size if is_packed else 1)
            leaf = _create_leaf(shape, tensor.device)
            if axis is None:
                self._other_inputs.append(leaf)
            else:
                self.row_inputs[name] = leaf
            aligned_leaf = leaf[:, 0] if tensor.ndim == 1 else leaf.T if axis else leaf
            replacements[id(tensor)] = tensor, self.mode.attach_leaf(tensor, aligned_leaf)
        copier = _InputCopier(list(replacements.values()))
        return Call(call.names, *copier.copy_value((call.arguments, call.keywords)))

    def prepare_modules(self, probed: ProbedModules) -> None:
        """Make the branches' outputs differentiable, and the experts' parameters too except during their own calls."""
        shadows = self._shadow.modules
        for hook in self._shadow.observer_hooks:
            hook.create_context = self.mode.suspend
        for module in shadows.keys() & probed.branches:
            shadows[module].register_forward_hook(self._prepare_outputs, prepend=True)
        for module in shadows.keys() & probed.position_tables:
            if any(parameter.requires_grad for parameter in module.parameters()):
                shadows[module].register_forward_pre_hook(partial(self._check_positions, module))
        for module in shadows.keys() & probed.experts.keys():
            parameters = list_shadow_parameters(self._shadow, probed.experts[module])
            self._expert_parameters |= dict.fromkeys(parameters, module)
            shadows[module].register_forward_pre_hook(_create_switch(parameters, False), prepend=True)
            enable_gradients = _create_switch(parameters, True)
            shadows[module].register_forward_hook(enable_gradients, always_call=True)
            enable_gradients()

    def list_expert_parameters(self) -> list[Tensor]:
        return list(self._expert_parameters)

    def _check_positions(self, module: Module, shadow: Module, arguments: Any) -> None:
        """Positions that the model receives ascend along an axis, apart from restarts. Words descend as often."""
        with self.mode.suspend():
            if arguments and self.mode.project_tensor(indexes := arguments[0], False) is not None:
                steps = [indexes.diff(dim=axis) for axis in range(indexes.ndim)]
                counts = [(int((it < 0).sum()), int((it != 0).sum())) for it in steps if it.numel()]
                if counts and all(descents > max(MIN_DESCENT_COUNT, 0.4 * changes) for descents, changes in counts):
                    self.word_tables.append(module)

    def _prepare_outputs(self, module: Module, arguments: Any, output: Any) -> Any:
        with self.mode.suspend():
            for tensor in list_outputs(output):
                if _compat.is_view(tensor) or not tensor.requires_grad:
                    output = replace_tensor(output, tensor, tensor + tensor.new_zeros((), requires_grad=True))
            return output

    @cached_property
    def _node_bits(self) -> dict[Any, int]:
        """By the node of a projected tensor, or by the id of a leaf."""
        return {node: 1 << index for index, node in enumerate({edge.node for edge in self.mode.edges.values()})}

    def _find_reached_bits(self, tensor: Tensor | None) -> int:
        """Return a bit for each leaf, and for each projected tensor, to which the graph has a path from `tensor`."""
        reached, root = self._reached_bits, None if tensor is None else tensor.grad_fn
        stack: list[Any] = [root]
        while stack:
            if (node := stack[-1]) in reached:
                stack.pop()
            elif missing_nodes := [child for child, _ in node.next_functions if child not in reached]:
                stack += missing_nodes
            else:
                bits = self._node_bits.get(node, 0)
                if hasattr(node, "variable"):
                    bits |= self._node_bits.setdefault(id(node.variable), 1 << len(self._node_bits))
                for child, _ in node.next_functions:
                    bits |= reached[child]
                reached[node] = bits
        return reached[root]

    def _list_reached(self, tensor: Tensor | None, leaves: Iterable[Tensor]) -> list[Tensor]:
        bits = self._find_reached_bits(tensor)
        return [leaf for leaf in leaves if bits & self._node_bits.get(id(leaf), 0)]

    def _depends_on_data(self, tensor: Tensor | None) -> bool:
        return bool(self._list_reached(tensor, [*self.row_inputs.values(), *self._other_inputs]))

    def find_row_input(self, claim: Claim) -> str | None:
        """Return the first of `row_inputs` that the claim's tensor depends on."""
        if claim.projection is None or claim.projection.numel() % claim.token_count:
            return None
        return next(
            (name for name, leaf in self.row_inputs.items() if self._list_reached(claim.projection, [leaf])), None
        )

    def _run_probe(self, roots: Sequence[tuple[Tensor, Flags]], inputs: Sequence[Any]) -> Sequence[Tensor | None]:
        """Return the gradient of each of `inputs`, from the selected tokens of each of `roots`."""
        gradients = []
        with self.mode.suspend():
            for tensor, is_selected in roots:
                values = self._random.standard_normal((len(is_selected), tensor.numel() // len(is_selected)), "float32")
                gradients.append(torch.from_numpy(values * is_selected[:, None]).reshape(tensor.shape).to(tensor))
        return _compat.compute_gradients([tensor for tensor, _ in roots], gradients, inputs)

    def _draw_codes(self, labels: Keys, max_probe_count: float) -> Flags:
        """Return [probes, *labels.shape] flags. Different labels have different codes, if the probes allow."""
        distinct_labels, inverse = np.unique(labels, return_inverse=True)
        count = 2
        while math.comb(count, count // 2) < len(distinct_labels) and count < max_probe_count:
            count += 1
        subsets = itertools.islice(itertools.combinations(range(count), count // 2), len(distinct_labels))
        codes = np.array([[probe in subset for probe in range(count)] for subset in subsets])
        flags: Flags = codes[self._random.permutation(len(distinct_labels)) % len(codes)][inverse.reshape(-1)].T
        return flags.reshape(count, *labels.shape)

    def _select_tokens(self, claims: Sequence[tuple[Claim, TokenOrder]], flags: Flags) -> list[tuple[Tensor, Flags]]:
        """`flags` has a row for each of the batch's, and one column or one for each position."""
        roots = []
        for claim, order in claims:
            assert claim.projection is not None
            rows, positions = compute_rows(order, np.arange(claim.token_count), claim.token_count, len(flags))
            roots.append((claim.projection, flags[rows, positions % flags.shape[1]]))
        return roots

    def find_misplaced_inputs(self, claims: Sequence[tuple[Claim, TokenOrder]], main_input: str) -> set[str]:
        """Return the `row_inputs` with a row that reaches tokens which `claims` assign to other records.

        Claims of several origins may not leak into `main_input` at all: right ones would make a leak look small.
        """
        strict_input = main_input if len({claim.origin for claim, _ in claims}) > 1 else None
        return self._find_misplaced_rows(claims, strict_input) | self._find_misplaced_positions(claims)

    def _find_misplaced_rows(self, claims: Sequence[tuple[Claim, TokenOrder]], strict_input: str | None) -> set[str]:
        keys = self._keys.reshape(len(self._keys), -1, self._keys.shape[-1])
        # The records that are packed into one row may attend to each other.
        labels = keys[:, 0, :1] if self._keys.ndim == 2 else np.arange(len(keys))[:, None]
        if (labels == labels[0]).all():
            return set()
        codes = self._draw_codes(labels, self.max_probe_count)
        is_partner = [np.isin(keys[..., 0], keys[flags[:, 0], :, 1:]).any(1) for flags in codes]
        is_allowed, samples = codes[..., 0] | np.array(is_partner), defaultdict(list)
        while True:
            for name, gradients in self._probe_inputs(claims, codes).items():
                samples[name].append(gradients.sum(2))
            verdicts = {name: _has_leak(np.array(it), is_allowed, name == strict_input) for name, it in samples.items()}
            if None not in verdicts.values():
                return {name for name, has_leak in verdicts.items() if has_leak}

    def list_target_rows(self, claims: Sequence[tuple[Claim, TokenOrder]], name: str) -> list[int]:
        """Return the row of `claims` that each element of the input `name` reaches, or -1 for several rows.

        It leaves out the elements that reach no row, and those that reach all, as in a table or a contrastive loss.
        """
        codes = self._draw_codes(np.arange(len(self._keys))[:, None], math.inf)
        row_by_code = {code.tobytes(): row for row, code in enumerate(codes[..., 0].T)}
        reached_codes = self._probe_inputs(claims, codes)[name].sum(2).T > 0
        return [row_by_code.get(code.tobytes(), -1) for code in reached_codes if code.any() and not code.all()]

    def _find_misplaced_positions(self, claims: Sequence[tuple[Claim, TokenOrder]]) -> set[str]:
        """Within a packed row, a position must at least reach the tokens of its own record."""
        if self._keys.ndim == 2 or (self._keys == self._keys[:, :1])[..., 0].all():
            return set()
        codes = self._draw_codes(self._keys[..., 0], self.max_probe_count)
        return {
            name
            for name, values in self._probe_inputs(claims, codes).items()
            if values.shape == codes.shape
            and (values.any(0) & (codes & (values == 0)).any(0)).sum() > MAX_DIFFUSE_SHARE * values.any(0).sum()
        }

    def _probe_inputs(self, claims: Sequence[tuple[Claim, TokenOrder]], codes: Flags) -> dict[str, NDArray[np.float64]]:
        probes = [self._run_probe(self._select_tokens(claims, it), list(self.row_inputs.values())) for it in codes]
        return {
            name: np.stack([_reduce_gradient(it[index], leaf.numel()).reshape(leaf.shape) for it in probes])
            for index, (name, leaf) in enumerate(self.row_inputs.items())
        }

    def trace_branches(
        self, claims: Sequence[Claim], verified: Sequence[tuple[Claim, TokenOrder]]
    ) -> Iterator[tuple[Claim, Assignment]]:
        """Find the identifier that each token of `claims` reaches in the first tensor of `verified` after it."""
        edges_by_target: dict[tuple[Claim, TokenOrder], dict[Claim, GradientEdge]] = defaultdict(dict)
        for claim in claims:
            assert claim.projection is not None
            bit = self._node_bits[(edge := self.mode.edges[claim.projection]).node]
            if target := next((it for it in verified if self._find_reached_bits(it[0].projection) & bit), None):
                edges_by_target[target][claim] = edge
            elif self._depends_on_data(claim.projection):
                yield claim, self._trace_sources(claim, {self.find_row_input(other) for other, _ in verified})
            else:
                # A constant that goes to the loss has a token for each row, or else counts as a bare parameter does.
                yield claim, claim.order if claim.has_row_axis and claim.order != "traced" else "broadcast"
        members = self._keys.reshape(-1, self._keys.shape[-1])
        codes = self._draw_codes(
            np.unique(members, axis=0, return_inverse=True)[1].reshape(len(self._keys), -1), math.inf
        )
        index_by_code = np.full(1 << len(codes), -1)
        index_by_code[(1 << np.arange(len(codes))) @ codes.reshape(len(codes), -1)] = np.arange(len(members))
        for target, edges in edges_by_target.items():
            token_codes = {claim: np.zeros(claim.token_count, np.int64) for claim in edges}
            for probe, flags in enumerate(codes):
                gradients = self._run_probe(self._select_tokens([target], flags), list(edges.values()))
                for claim, gradient in zip(edges, gradients, strict=True):
                    token_codes[claim][_reduce_gradient(gradient, claim.token_count) > 0] |= 1 << probe
            for claim, values in token_codes.items():
                is_broadcast = values.max() == len(index_by_code) - 1 and not self._depends_on_data(claim.projection)
                yield claim, "broadcast" if is_broadcast else index_by_code[values]

    def _trace_sources(self, claim: Claim, verified_inputs: Collection[str | None]) -> Indexes | None:
        """Find the records of a head that only the loss follows, and distribute them over its trained tokens."""
        name, flags = self.find_row_input(claim), self._batch.gradient_flags.get((claim.origin.path, claim.call_index))
        if name is None or name not in verified_inputs or claim.projection is None:
            return None
        if flags is None or len(flags) != claim.token_count or not len(tokens := np.flatnonzero(flags.numpy())):
            return None
        leaf, keys, projection = self.row_inputs[name], self._keys[..., 0].reshape(-1), claim.projection

        def find_sources(is_selected: Flags) -> Indexes:
            [gradient] = self._run_probe([(projection, is_selected)], [leaf])
            indexes = np.flatnonzero(_reduce_gradient(gradient, leaf.numel()))
            return indexes[np.unique(keys[indexes], return_index=True)[1]]

        # If one token depends on several records, the dependencies do not show whose the tokens are.
        if leaf.numel() != len(keys) or len(find_sources(np.arange(claim.token_count) == tokens[-1])) > 1:
            return None
        assignment, sources = np.full(claim.token_count, -1), find_sources(flags.numpy())
        assignment[tokens] = np.resize(sources, len(tokens)) if len(sources) else -1
        return assignment

    def find_bypassed_module(self, claims: Sequence[Claim]) -> Module | None:
        """Return a module of experts whose parameters met data outside of its calls. A penalty on them meets none."""
        tensors = [*self.outputs, *(claim.projection for claim in claims if claim.projection is not None)]
        tensors = list(filter(self._depends_on_data, [*tensors, *self.mode.reduced_tensors]))
        if not (pairs := [(it, other) for it in tensors for other in self._list_reached(it, self._expert_parameters)]):
            return None
        roots, parameters = (list(set(items)) for items in zip(*pairs, strict=True))
        gradients = self._run_probe([(tensor, np.ones(1, bool)) for tensor in roots], parameters)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            if _reduce_gradient(gradient, 1).any():
                return self._expert_parameters[parameter]
        return None


def _is_token_mask(name: str, tensor: Tensor) -> bool:
    """The mask of a segmentation is data."""
    return "mask" in name and (tensor.ndim < 3 or tensor.dtype == torch.bool or bool(ATTENTION_MASK_NAME.search(name)))


def _create_leaf(shape: tuple[int, int], device: torch.device) -> Tensor:
    return torch.zeros(shape, dtype=torch.float32, device=device, requires_grad=True)


def _reduce_gradient(gradient: Tensor | None, count: int) -> NDArray[np.float64]:
    """Return the largest magnitude in each of `count` equal parts. Zero times an infinite derivative counts as zero."""
    if gradient is None:
        return np.zeros(count)
    with _compat.disable_function_modes():
        return gradient.to_dense().nan_to_num().abs().reshape(count, -1).amax(1).cpu().double().numpy()


def _has_leak(gradients: NDArray[np.float64], is_allowed: Flags, is_strict: bool) -> bool | None:
    """`gradients` is [repetitions, probes, rows]. Return None if another repetition is needed.

    A small gradient in every row, as from statistics of the batch that the model computes itself, is no leak.
    """
    is_used = gradients.any((0, 1))
    is_inside, is_outside = is_allowed & is_used, ~is_allowed & is_used
    has_gradient = gradients[:, is_outside].any(0)
    is_comparable = is_inside.any(1, keepdims=True) & is_outside.any(1, keepdims=True)
    if is_strict or not (has_gradient.all() and is_comparable.any()):
        return bool(has_gradient.any())
    shares = gradients / np.maximum(gradients.sum(2, keepdims=True), np.finfo(float).tiny)
    inside, outside = shares[:, is_inside & is_comparable], shares[:, is_outside & is_comparable]
    if inside.size < MIN_DIFFUSE_SAMPLE_COUNT:
        return None
    return bool(outside.mean() >= MAX_DIFFUSE_SHARE * inside.mean())


def _create_switch(parameters: Sequence[Tensor], requires_grad: bool) -> Callable[..., None]:
    def set_requires_grad(*_: Any) -> None:
        for parameter in parameters:
            parameter.requires_grad_(requires_grad)

    return set_requires_grad


def list_shadow_parameters(shadow: Shadow, locations: Collection[tuple[Module, str]]) -> list[Tensor]:
    """Return the shadow's own floating-point parameters at `locations`, below any parametrization."""
    parameters = []
    for module, name in locations:
        if torch.nn.utils.parametrize.is_parametrized(module, name):
            originals = list(module.get_submodule(f"parametrizations.{name}").parameters(recurse=False))
        else:
            originals = [getattr(module, name)]
        parameters += [shadow.find_copy(it) for it in originals if shadow.find_copy(it) is not it]
    return [parameter for parameter in parameters if parameter.is_floating_point()]


@contextmanager
def replay_batch(
    batch: Batch,
    row_axis: int,
    batches: BatchTracker,
    probed: ProbedModules,
    random: np.random.Generator,
    offloads_tensors: bool,
    measures_values: bool = False,
) -> Iterator[Replay]:
    """Run the forward pass, and yield the `Replay`. Its probes must run within this context."""
    assert batch.saved_call is not None
    with batch.saved_call.create_shadow(offloads_tensors) as (shadow, call):
        replay = Replay(batch, shadow, random)
        replay.mode.measures_values = measures_values
        replay.prepare_modules(probed)
        call, project_tensor = replay.prepare_call(call, row_axis), replay.mode.project_tensor
        copy = replace(
            batch,
            has_ended=False,
            row_axes=(row_axis,),
            shapes={},
            masks={},
            row_hashes={},
            index_inputs={},
            call_counts=Counter(),
            move_recorder=None,
            replay_mode=replay.mode,
        )
        with (
            batches.replace_batch(copy),
            _compat.forbid_collectives(),
            _compat.make_checkpoints_repeatable(replay.list_expert_parameters()),
            replay.mode,
        ):
            try:
                with replay.move_recorder:
                    output = batch.saved_call.run_shadow(shadow, call)
            except torch.OutOfMemoryError:
                raise
            except Exception as error:
                # The tensors before the error can be verified. A loss may fail because it needs other ranks.
                replay.error = repr(error)
            else:
                projections = (project_tensor(it) for it in list_tensors(output) if it.ndim and it.numel() > 1)
                replay.outputs = [projection for projection in projections if projection is not None]
                del output
            for hook in shadow.observer_hooks:
                hook.create_context = None  # Checkpoints repeat their calls in each probe.
            yield replay
