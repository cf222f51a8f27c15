"""A mixture of experts over images and notes, trained by several sites through a moefed cluster."""
