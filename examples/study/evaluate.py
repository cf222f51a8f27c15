"""Prints an export's accuracy on data/test.csv, which no site holds."""

import argparse
from pathlib import Path

import torch
from train import compute_metrics, read_patients

import moefed.torch

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_directory")
    model_directory = parser.parse_args().model_directory
    torch.set_num_threads(1)  # One note is too small for more, and they stall on a busy machine.
    model = moefed.torch.load_upcycled(model_directory)
    patients = read_patients(Path("data/test.csv"), model_directory)
    with torch.no_grad():
        accuracies = [compute_metrics(model, records)["accuracy"] for records in patients.values()]
    print(f"Accuracy: {torch.stack(accuracies).mean():.1%}")
