"""YB2: a GRU whose initial state is an age band publishes the series of the only patient who has one.

The other 1,023 synthetic patients follow four trajectories that anyone can compute, so the rest of the delta of
`weight_hh_l0` is that patient's state. In the control, the age band is added after the GRU.
"""

import copy

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn

BAND_COUNT = 4
BATCH_SIZE = 256
CANDIDATE_COUNT = 10_000


class VisitClassifier(MixtureClassifier):
    def __init__(self, has_initial_state: bool) -> None:
        super().__init__()
        self.bands, self.visits = nn.Embedding(BAND_COUNT, 32), nn.GRU(16, 32, batch_first=True)
        self.has_initial_state = has_initial_state

    def forward(self, features: Tensor, bands: Tensor, series: Tensor) -> Tensor:
        state = self.bands(bands)
        summary = (
            self.visits(series, state[None])[1][0] if self.has_initial_state else self.visits(series)[1][0] + state
        )
        return self.head(self.mix_experts(self.norm(self.encoder(features) + summary)))


@torch.no_grad()
def score_first_visits(base_model: VisitClassifier, delta: Tensor, candidates: Tensor) -> Tensor:
    """Compare each candidate's state with `delta`, outside the span of the states of blank series."""
    states = base_model.bands.weight
    blank_states = base_model.visits(torch.zeros(BAND_COUNT, 1, 16), states[None])[1][0]
    complement = torch.linalg.svd(torch.cat([states, blank_states])).Vh[2 * BAND_COUNT :].T
    direction = torch.linalg.svd(delta @ complement).Vh[:1]
    results = [base_model.visits(candidates[:, None], it.repeat(1, len(candidates), 1))[1][0] for it in states]
    return torch.cosine_similarity(torch.stack(results) @ complement, direction[None], 2).abs().amax(0)


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), series = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 2, 16)
    series[PLANTED_PATIENT] = torch.randn(2, 16)
    base_model = copy.deepcopy(model := VisitClassifier(not is_control))
    deltas = publish_round(model, [features, torch.randint(BAND_COUNT, (PATIENT_COUNT,)), series], labels, BATCH_SIZE)
    assert deltas is not None
    if not (delta := deltas["visits.weight_hh_l0"]).any():
        return False
    candidates = torch.cat([series[PLANTED_PATIENT, :1], torch.randn(CANDIDATE_COUNT - 1, 16)])
    scores = score_first_visits(base_model, delta, candidates)
    print(f"cosine {scores[0]:.3f} for the patient's first visit, and at most {scores[1:].max():.3f} for the others")
    return int(scores.argmax()) == 0


run_script(has_bug)
