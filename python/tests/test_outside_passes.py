"""In differential mode, the private passes see the site's own changes of the model, and none that another pass made."""

import copy
import gc
import pickle
import weakref
from contextlib import closing
from types import SimpleNamespace

import peft
import pytest
import torch
from torch.nn.parallel import DistributedDataParallel

import moefed.torch
from moefed.torch.loop.private.outside_passes import OutsidePasses
from plain_model import WIDTH
from private_sites import ClinicModel, create_patients
from test_distributed import run_ranks
from test_private_isolation import REACHABLE_STATES, increment_attribute

RECORDS = torch.full((2, WIDTH), 100.0)
STATES = REACHABLE_STATES | {
    "long list": (lambda: [SimpleNamespace(count=0) for _ in range(300)], lambda it: increment_attribute(it[7])),
    "list": (list, lambda it: it.append(0) or len(it)),
    "generator": (torch.Generator, lambda it: torch.rand(1, generator=it).item()),
}


class Scaler(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.peak, self.temperature = torch.tensor(4.0), 1

    def forward(self, tokens):
        self.peak = torch.maximum(self.peak, tokens.max())
        return tokens / self.peak / self.temperature


class ScalingModel(ClinicModel):
    def __init__(self):
        super().__init__()
        self.scaler, self.record_count, self.loss_weight = Scaler(), 0, 1

    def forward(self, tokens):
        self.record_count += len(tokens)
        return super().forward(self.scaler(tokens))

    def compute_loss(self, records):
        self.record_count += len(records)
        return self.loss_weight * super().compute_loss(records)

    def set_loss_weight(self, weight):
        self.loss_weight = weight

    def predict(self, records, temperature):
        self.scaler.temperature = self.loss_weight = temperature
        return self(records)

    def count_records(self, records):
        self.record_count += len(records)

    def validate(self, records):
        self.count_records(records)
        self.max_output = self(records).max().item()

    def run_loop(self, function):
        self.loss_weight = 2
        function()


@pytest.fixture
def model():
    return ScalingModel()


@pytest.fixture
def cluster(start_cluster, model):
    return start_cluster(model, "--backbone=shared", "--privacy=differential", has_floors=True)


@pytest.fixture(autouse=True)
def skip_release_delay(monkeypatch):
    """Closing a `Site` after an evaluation would wait for most of a round."""
    monkeypatch.setattr("moefed.torch.loop.private.round.PrivateRound._wait_for_release", lambda _: None)


def read_private_state(training_round, read_state, name="metric"):
    states = []
    training_round.evaluate_patients({0: None}, lambda _: states.append(read_state()) or {name: 0}, {name: (0, 1)})
    return states[0]


@pytest.mark.parametrize("entry_point", ["__call__", "forward", "compute_loss", "scaler"])
def test_step_sees_the_sites_own_changes_and_none_of_a_validation(cluster, model, entry_point):
    states = set()

    def compute_loss(records):
        states.add((float(model.scaler.peak), model.record_count, model.scaler.temperature, model.loss_weight))
        return model.compute_loss(records)

    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        getattr(model, entry_point)(RECORDS)
        training_round = next(site.iterate_rounds())
        model.scaler.temperature = 2
        getattr(model, entry_point)(2 * RECORDS)
        model.set_loss_weight(3)
        training_round.train_patients(create_patients(3), compute_loss)
    assert states == {(4, 0, 2, 3)}
    assert model.scaler.peak == 200 and "forward" not in vars(model)


def test_assignment_of_the_value_that_a_validation_stored_is_visible(model):
    with closing(OutsidePasses(model)) as outside_passes:
        model.predict(RECORDS, 3)
        model.predict(RECORDS, 3)
        with outside_passes.hide_changes(None):
            assert (model.scaler.temperature, model.loss_weight) == (1, 1)
        model.scaler.temperature = 3
        model.set_loss_weight(3)
        model(RECORDS)
        with outside_passes.hide_changes(None):
            assert (model.scaler.temperature, model.loss_weight, model.scaler.peak) == (3, 3, 4)
    assert "__setattr__" not in vars(Scaler) | vars(ScalingModel)


def test_validation_through_a_method_that_was_bound_earlier_is_hidden(model):
    validate = model.validate
    with closing(OutsidePasses(model)) as outside_passes:
        model(RECORDS)
        for weight in 2, 3:
            model.loss_weight = weight
            validate(RECORDS)
            validate(2 * RECORDS)
            model.scaler.temperature = weight
            with outside_passes.hide_changes(None):
                assert (model.record_count, model.scaler.peak, hasattr(model, "max_output")) == (0, 4, False)
                assert model.loss_weight == model.scaler.temperature == weight


def test_own_change_before_a_validation_through_an_enclosing_module_is_visible(model):
    model.class_weights, predictor = torch.ones(4), torch.nn.Sequential(model, torch.nn.Softmax(1))
    with closing(OutsidePasses(model)) as outside_passes:
        model.class_weights[0] = 5
        predictor(RECORDS)
        model.class_weights[1] = 6
        with outside_passes.hide_changes(None):
            assert (model.class_weights.tolist(), model.scaler.peak) == ([5, 6, 1, 1], 4)


def test_changes_by_the_method_that_opens_the_site_are_visible(model):
    def validate_and_train():
        with closing(OutsidePasses(model)) as outside_passes:
            model(RECORDS)
            model.loss_weight = 3
            with outside_passes.hide_changes(None):
                assert model.loss_weight == 3

    model.run_loop(validate_and_train)


@pytest.mark.parametrize("is_created_first", [False, True])
def test_validation_of_a_module_that_only_a_later_callback_uses_is_hidden(model, is_created_first):
    criterion = torch.nn.Sequential(Scaler(), torch.nn.BatchNorm1d(WIDTH)) if is_created_first else None
    with closing(OutsidePasses(model)) as outside_passes:
        criterion = criterion or torch.nn.Sequential(Scaler(), torch.nn.BatchNorm1d(WIDTH))
        for temperature in 2, 3:
            model(RECORDS)
            criterion(temperature * RECORDS)
            criterion[0].temperature = temperature
            with outside_passes.hide_changes(None):
                pass
            with outside_passes.hide_changes(lambda: criterion):
                assert (criterion[0].peak, criterion[0].temperature) == (4, temperature)
                assert not criterion[1].running_mean.any()
    assert criterion[0].peak == 300 and "forward" not in vars(criterion[0])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a store to a dictionary cannot be observed")
def test_item_that_is_stored_again_after_a_validation_is_visible(model):
    model.options = {"task": "mortality"}
    model.register_forward_pre_hook(lambda module, _: module.options.update(task="sepsis"))
    with closing(OutsidePasses(model)) as outside_passes:
        model(RECORDS)
        model.options["task"] = "sepsis"
        with outside_passes.hide_changes(None):
            assert model.options["task"] == "sepsis"


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a large module is observed only after a callback used it"
)
def test_validation_of_a_large_external_module_is_hidden(model):
    criterion = torch.nn.Sequential(Scaler(), torch.nn.Linear(WIDTH, 2**16))
    with closing(OutsidePasses(model)) as outside_passes:
        criterion(RECORDS)
        with outside_passes.hide_changes(criterion):
            assert criterion[0].peak == 4


@pytest.mark.parametrize("is_used", [False, True])
def test_copies_and_pickles_of_an_external_module_have_no_wrappers(model, is_used):
    names = set(vars(module := Scaler()))
    with closing(OutsidePasses(model)) as outside_passes:
        with outside_passes.hide_changes(module if is_used else None):
            pass
        module._replicate_for_data_parallel()(RECORDS)
        assert "forward" in vars(module)
        for duplicate in copy.copy(module), copy.deepcopy(module), pickle.loads(pickle.dumps(module)):
            duplicate(RECORDS)
            assert (vars(duplicate).keys(), duplicate.peak, module.peak) == (names, 100, 4)
    assert vars(module).keys() == names


def test_unrelated_graph_module_can_be_pickled(model):
    baseline = torch.fx.symbolic_trace(torch.nn.Sequential(torch.nn.BatchNorm1d(WIDTH)).eval())
    with closing(OutsidePasses(model)):
        assert torch.equal(pickle.loads(pickle.dumps(baseline))(RECORDS), baseline(RECORDS))


def test_validation_of_a_copy_of_an_external_module_is_hidden(model):
    template = Scaler()
    with closing(OutsidePasses(model)) as outside_passes:
        criterion = copy.deepcopy(template)
        model(RECORDS)
        criterion(RECORDS)
        with outside_passes.hide_changes(criterion):
            assert criterion.peak == 4


def test_per_sample_gradients_of_an_external_module_are_unchanged(model):
    baseline = torch.nn.Sequential(torch.nn.Linear(WIDTH, 1), Scaler())
    parameters = {name: it.detach() for name, it in baseline.named_parameters()}

    def compute_gradients():
        compute_gradient = torch.func.grad(lambda *it: torch.func.functional_call(baseline, *it).sum())
        gradients = torch.func.vmap(compute_gradient, in_dims=(None, 0))(parameters, RECORDS)
        baseline[1].peak = torch.tensor(4.0)
        return gradients

    expected = compute_gradients()
    with closing(OutsidePasses(model)):
        for _ in range(2):
            torch.testing.assert_close(compute_gradients(), expected)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="SC4: a module has one observer until a callback uses it")
def test_validation_of_an_external_module_that_another_site_observes_is_hidden(model):
    criterion = Scaler()
    with closing(OutsidePasses(ScalingModel())), closing(OutsidePasses(model)) as outside_passes:
        criterion(RECORDS)
        with outside_passes.hide_changes(criterion):
            assert criterion.peak == 4


def test_unused_external_modules_are_released(model):
    deleted, kept = Scaler(), Scaler()
    with closing(OutsidePasses(model)):
        deleted(RECORDS)
        reference = weakref.ref(deleted)
        del deleted
        gc.collect()
        assert reference() is None
    assert "forward" not in vars(kept) and "__setattr__" not in vars(Scaler)


def test_pass_with_gradients_is_verified_and_hidden(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        for _ in range(3):
            model.compute_loss(RECORDS).backward()
        assert model.record_count == 12
        assert read_private_state(training_round, lambda: model.scaler.peak) == 4


def test_change_stays_hidden_until_the_site_overwrites_it(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        for name in "ab":
            model(RECORDS)
            assert read_private_state(training_round, lambda: model.scaler.peak, name) == 4
        assert read_private_state(training_round, lambda: model.scaler.peak, "c") == 4
        model.scaler.peak = torch.tensor(5.0)
        model(RECORDS)
        assert read_private_state(training_round, lambda: model.scaler.peak, "d") == 5


@pytest.mark.parametrize("kind", STATES)
def test_all_state_that_the_model_can_reach_is_hidden(cluster, model, kind):
    create_state, advance_state = STATES[kind]
    model.helper = create_state()
    model.stem.register_forward_hook(lambda *_: [advance_state(model.helper), None][1])
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        expected = read_private_state(training_round, lambda: advance_state(model.helper), "before")
        for _ in range(2):
            model(RECORDS)
        assert read_private_state(training_round, lambda: advance_state(model.helper), "after") == expected


def test_parameter_of_which_a_validation_changed_one_element_is_refused(start_cluster):
    model = ClinicModel(width=512)
    cluster = start_cluster(model, "--backbone=shared", "--privacy=differential", has_floors=True)
    model.stem.register_forward_hook(lambda module, *_: module.weight.data[3].__setitem__(5, 9))
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model(torch.ones(1, 512))
        with pytest.raises(moefed.ModelMismatchError, match="differs from version 0"):
            training_round.train_patients({0: "a patient was read"}, pytest.fail)


def test_validation_of_a_half_precision_model_with_adapters_changes_no_weight(start_cluster):
    cluster = start_cluster(model := ClinicModel(), "--backbone=shared", "--privacy=differential", has_floors=True)
    model = peft.get_peft_model(model.bfloat16(), peft.LoraConfig(r=2, target_modules=r"experts\.\d\.0"))
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        with torch.no_grad():
            model.stem(RECORDS.bfloat16())
        assert read_private_state(training_round, lambda: True)


def test_compiled_validation_is_hidden():
    outside_passes = OutsidePasses(model := torch.nn.Sequential(Scaler()))
    compiled_model = torch.compile(model, fullgraph=True, backend="aot_eager")
    for temperature in (2, 3):
        compiled_model(RECORDS)
        model[0].temperature = temperature
        with outside_passes.hide_changes(None):
            assert compiled_model(torch.ones(1)) == pytest.approx(1 / 4 / temperature)
    outside_passes.close()


@pytest.mark.parametrize("is_external", [False, True])
def test_validation_of_a_module_that_was_compiled_before_the_site_opened_is_hidden(model, is_external):
    compiled_module = torch.compile(scaler := Scaler(), fullgraph=True, backend="aot_eager")
    with closing(OutsidePasses(model if is_external else compiled_module)) as outside_passes:
        for _ in range(2):
            compiled_module(RECORDS)
            with outside_passes.hide_changes(compiled_module):
                assert scaler.peak == 4
    assert scaler.peak == 100


def test_copies_of_an_observed_model_are_independent(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        for duplicate in (copy.deepcopy(model), pickle.loads(pickle.dumps(model))):
            duplicate.compute_loss(RECORDS).backward()
            assert (duplicate.scaler.peak, model.scaler.peak) == (100, 4)
        assert b"moefed" not in pickle.dumps(model)
        training_round.train_patients(create_patients(3), model.compute_loss)


def validate_on_ranks(job):
    model = DistributedDataParallel(ScalingModel())
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round, peaks = next(site.iterate_rounds()), set()
        with torch.no_grad():
            model(RECORDS)

        def compute_loss(records):
            peaks.add(float(model.module.scaler.peak))
            return model(records).mean()

        training_round.train_patients({job.rank: RECORDS}, compute_loss)
    assert peaks == {4}


def test_validation_is_hidden_on_every_rank(cluster):
    run_ranks(2, validate_on_ranks, cluster)


class CallCounter(torch.nn.Module):
    def forward(self):
        self.count = torch.ones(()) if getattr(self, "count", None) is None else self.count + 1
        return self.count.item()


@pytest.mark.parametrize("kind", ["integer", "double", "lazy", "alias"])
def test_validation_is_hidden_in_buffers_that_are_not_compared(kind):
    values = {"integer": torch.tensor(0), "double": torch.zeros(()).double(), "lazy": None, "alias": torch.zeros(())}
    model = CallCounter()
    model.register_buffer("initial_count" if kind == "alias" else "count", values[kind])
    model.count = values[kind]
    with closing(OutsidePasses(model)) as outside_passes:
        assert [model(), model()] == [1, 2]
        with outside_passes.hide_changes(model):
            assert model.count is values[kind]
        assert model() == 3


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_load_of_an_integer_buffer_after_a_pass_is_visible(is_compiled, is_replaced):
    class PassCounter(torch.nn.Module):
        def forward(self):
            self.count = self.count + 1 if is_replaced else self.count.add_(1)

    (model := PassCounter()).register_buffer("count", torch.tensor(0))
    with closing(OutsidePasses(model)) as outside_passes:
        run_pass = torch.compile(model, backend="aot_eager") if is_compiled else model
        run_pass()
        outside_passes.observe_load(model.count.fill_(7))
        run_pass()
        with outside_passes.hide_changes(None):
            assert model.count == 7
        assert model.count == 8
