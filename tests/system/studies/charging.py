"""Processes that charge one site's patients step by step, and an accountant that shares no code with the product."""

import json
import math
import multiprocessing

import moefed

DELTA, COST_SCALE = 1e-6, 2**32


def compute_epsilon(cost):
    """Returns the epsilon at DELTA of a Gaussian mechanism whose squared mu is `cost / COST_SCALE`."""
    mu, low, high = math.sqrt(cost / COST_SCALE), 0, 100
    while cost and high - low > 1e-9:
        middle = (low + high) / 2
        lower_tail, upper_tail = (math.erfc((middle / mu + sign * mu / 2) / math.sqrt(2)) / 2 for sign in (-1, 1))
        low, high = (middle, high) if lower_tail - math.exp(middle) * upper_tail > DELTA else (low, middle)
    return low


class StudyClient:
    """The calls of the private loop that concern the budget, without its passes."""

    def __init__(self, kit, study):
        self.site, self.charge_count = moefed.Site(kit, study=study, timeout_seconds=60), 0
        self.client = self.site._native_site

    def begin_round(self):
        self.site.get_round()
        self.client.witness_charges()

    def hold_charge(self, patients, kind="step", budget_share=0.5, campaign=0, factor=1):
        """Returns each patient's cost."""
        self.charge_count += 1
        terms = {"kind": kind, "base_version": self.charge_count, "campaign_id": (0, campaign), "period_ms": 0}
        self.client.hold_charges()
        identifiers = [patient.encode() for patient in patients]
        if not (charge := self.client.plan_charge(json.dumps(terms | {"budget_share": budget_share}), identifiers)):
            return {}
        if kind == "step" and charge.step_number == 1 and factor > 1:
            charge.multiply_costs(factor)
        costs = dict(zip(patients, charge.costs, strict=True))
        self.client.charge_absence(charge)
        return costs

    def release_charges(self):
        self.client.release_charges()

    def require_witness(self):
        """After it, the site may send the results of its released charges."""
        self.client.require_witness()


def serve_calls(kit, study, connection):
    client = None
    while True:
        name, arguments, keywords = connection.recv()
        try:
            client = client or StudyClient(kit, study)
            connection.send(getattr(client, name)(*arguments, **keywords))
        except moefed.MoefedError as error:
            connection.send(RuntimeError(str(error)))


class StudyProcess:
    """A `StudyClient` in a process of its own. The caller must not have opened a site."""

    def __init__(self, kit, study):
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = multiprocessing.get_context("fork").Process(
            target=serve_calls, args=(kit, study, child_connection), daemon=True
        )
        self.process.start()
        child_connection.close()

    def start_call(self, name, *arguments, **keywords):
        self.connection.send((name, arguments, keywords))

    def call_method(self, name, *arguments, **keywords):
        """Raises RuntimeError for an error of the client."""
        self.start_call(name, *arguments, **keywords)
        if isinstance(result := self.connection.recv(), RuntimeError):
            raise result
        return result

    def send_charge(self, patients, **terms):
        """Runs a whole round, and returns each patient's cost."""
        self.call_method("begin_round")
        costs = self.call_method("hold_charge", patients, **terms)
        self.call_method("release_charges")
        self.call_method("require_witness")
        return costs

    def kill_process(self):
        self.process.kill()
        self.process.join()
