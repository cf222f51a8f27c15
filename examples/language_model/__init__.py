"""Federated training of a pretrained language model that is upcycled to a mixture of experts."""
