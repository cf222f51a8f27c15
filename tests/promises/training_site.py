"""A PyTorch site with privacy floors, in a process that kills itself at random times.

Each synthetic record trains once. It adds LEARNING_RATE to its own element of the gate's `marker` and of one expert's,
and changes nothing else. The published versions therefore show which records each round merged, and how many times.
"""

import hashlib
import os
import random
import signal
import threading

import torch

import moefed.torch

from .history import History
from .model import EXPERT_COUNT, ROUTER_SHAPES, ROUTER_WIDTH, TRAINING_LAYOUT, is_statistic
from .training import LEARNING_RATE, MIN_RECORDS, RECORDS_PER_SITE, RESERVED_EXPERT, TRAINING_SITES

# Expert 0 usually meets the floor in one or two rounds, and the others are carried for several.
EXPERT_WEIGHTS = {0: 6, 1: 3, 2: 1, RESERVED_EXPERT: 1}
KILL_PROBABILITY = 0.25


class Group(torch.nn.Module):
    """The tensors of the gate or of one expert."""

    def __init__(self, shapes):
        super().__init__()
        for name, shape in shapes.items():
            tensor_type = torch.nn.Buffer if is_statistic(name) else torch.nn.Parameter
            setattr(self, name.rsplit(".", 1)[1], tensor_type(torch.randn(shape)))

    def forward(self, rows):
        return self.marker.repeat(len(rows), 1)


class MarkerModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = Group(TRAINING_LAYOUT.get_gate_shapes())
        self.experts = torch.nn.ModuleList(Group(TRAINING_LAYOUT.get_expert_shapes(it)) for it in range(EXPERT_COUNT))

    def forward(self, rows, records, experts):
        outputs = self.gate(rows)
        for expert in experts.unique().tolist():
            [indexes] = torch.where(experts == expert)
            outputs = outputs.index_add(0, indexes, self.experts[expert](rows[indexes]))
        return -outputs.gather(1, records[:, None]).sum()


def compute_base_digests(model):
    """Return a digest of the gate's shared parameters and of each expert's parameters, by module name."""
    digests = {}
    for name, parameter in model.named_parameters():
        if name not in ROUTER_SHAPES:
            digests.setdefault(name.rsplit(".", 1)[0], hashlib.sha256()).update(parameter.detach().numpy().tobytes())
    return {group: digest.hexdigest()[:16] for group, digest in digests.items()}


def kill_process(history):
    with history.lock:
        os.kill(os.getpid(), signal.SIGKILL)


def report_metrics(history, name, training_round):
    """The report is a function of the site and the version, so a repeated one changes nothing."""
    generator = random.Random(f"{name}/{training_round.base_version}")
    report = {"value": generator.random(), "record_count": generator.randint(1, 4 * MIN_RECORDS)}
    fields = {"site": name, "version": training_round.base_version, "report": report}
    history.record_event("metric", status=None, **fields)
    status = training_round.report_metrics({"loss": report["value"]}, record_count=report["record_count"])
    history.record_event("metric", status=status, **fields)


def run_site(directory, name, seed, used_record_count, is_finishing):
    """Train until `is_finishing` is set, then until nothing is carried. Both values outlive the process."""
    torch.set_num_threads(1)
    generator, history, model = random.Random(seed), History(directory / "history.jsonl"), MarkerModel()
    optimizer = torch.optim.SGD(model.parameters(), LEARNING_RATE)
    policy = moefed.torch.UploadPolicy(margin_seconds=0.1, assumed_uplink_mbps=1000)
    # One record trains each element of this vector, so the floors would otherwise withhold all of them.
    description = moefed.torch.ModelDescription(position_tables=["gate.marker"])
    kit_path = directory / f"sites/{name}.toml"
    with moefed.torch.Site(kit_path, model, policy, description=description, working_set=range(EXPERT_COUNT)) as site:
        for training_round in site.iterate_rounds():
            report_metrics(history, name, training_round)
            is_last = is_finishing.value or used_record_count.value > 0.8 * RECORDS_PER_SITE
            if is_last:
                experts = sorted(EXPERT_WEIGHTS) * MIN_RECORDS
            else:
                count = generator.randint(1, 3 * MIN_RECORDS)
                experts = generator.choices(list(EXPERT_WEIGHTS), EXPERT_WEIGHTS.values(), k=count)
            first_record = TRAINING_SITES.index(name) * RECORDS_PER_SITE + used_record_count.value
            used_record_count.value += len(experts)
            records = list(range(first_record, first_record + len(experts)))
            training_round.add_records(records)
            base_digests = compute_base_digests(model)
            optimizer.zero_grad()
            model(torch.randn(len(records), ROUTER_WIDTH), torch.tensor(records), torch.tensor(experts)).backward()
            optimizer.step()
            fields = {"site": name, "base_version": training_round.base_version, "first_record": first_record}
            history.record_event("training", experts=experts, base_digests=base_digests, **fields)
            site.set_encodings(
                encoding=generator.choice(["lossless", "quantized"]),
                weights_format=generator.choice(["f32", "quantized"]),
            )
            if not is_last and generator.random() < KILL_PROBABILITY:
                threading.Timer(10 ** generator.uniform(-2, 0), kill_process, [history]).start()
            is_background = not is_last and generator.random() < 0.3
            result = training_round.submit_in_background() if is_background else training_round.submit()
            selection = training_round.get_selection()
            history.record_event("selection", tokens=selection.tokens, omitted=list(selection.omitted_tokens), **fields)
            if is_last and result.is_acknowledged and not selection.carried_tokens:
                history.record_event("training_end", site=name)
                return
