"""LoRA adapters on fused experts."""
