"""Trains a PyTorch model at one site. The caller keeps its own optimizer, data and training step."""

from moefed.torch.site import Site
from moefed.torch.training_round import RoundReceipt, TrainingRound
from moefed.torch.upload_planner import Selection, UploadPolicy

__all__ = ["RoundReceipt", "Selection", "Site", "TrainingRound", "UploadPolicy"]
