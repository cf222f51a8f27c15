"""Trains a PyTorch model at one site, in the private loop or in the site's own."""

from moefed.torch.loop.own_site import OwnSite
from moefed.torch.loop.private.round import PrivateRound
from moefed.torch.loop.private.site import PrivateSite
from moefed.torch.loop.private.worker_model import record_routing
from moefed.torch.loop.site import Site
from moefed.torch.loop.training_round import TrainingRound
from moefed.torch.loop.upload_planner import RoundReceipt, Selection, UploadPolicy
from moefed.torch.observe.description import ModelDescription
from moefed.torch.upcycling import load_upcycled, upcycle

__all__ = [
    "ModelDescription",
    "OwnSite",
    "PrivateRound",
    "PrivateSite",
    "RoundReceipt",
    "Selection",
    "Site",
    "TrainingRound",
    "UploadPolicy",
    "load_upcycled",
    "record_routing",
    "upcycle",
]
