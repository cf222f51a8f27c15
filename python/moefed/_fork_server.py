"""What the fork server of the private loop's workers imports. No child could use CUDA if an import initialized it."""

import importlib
import os

# Without this, `torch.cuda.is_available` would initialize the driver. Each worker then gets the site's environment.
os.environ["PYTORCH_NVML_BASED_CUDA_CHECK"] = "1"
for module_name in "moefed.torch", "torch._dynamo":
    importlib.import_module(module_name)
