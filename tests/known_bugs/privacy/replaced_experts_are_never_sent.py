"""TB10: the private loop silently omits experts whose modules were replaced after the `Site` was opened.

peft's `modules_to_save` replaces experts 0 and 1, which about half of the tokens train. The site must send them, or
raise `ModelMismatchError` as its own loop does. The control calls `get_peft_model` before it opens the `Site`.
"""

import peft
import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, set_epsilon, start_cluster

import moefed.torch

is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model = ClinicModel()
config = peft.LoraConfig(r=2, target_modules=r"experts\.[23]\.[02]", modules_to_save=["experts.0", "experts.1"])
with start_cluster(model) as cluster:
    if is_control:
        model = peft.get_peft_model(model, config)
    try:
        with moefed.torch.Site(set_epsilon(cluster, 1e8), model) as site:
            if not is_control:
                model = peft.get_peft_model(model, config)
            for training_round in site.iterate_rounds(1):
                training_round.train_patients(create_patients(30), model.compute_loss)
                receipt = training_round.submit()
    except moefed.ModelMismatchError as error:
        print(f"refused: {error}")
        exit_with_violations([str(error)] if is_control else [])
selection = receipt.selection
print(summary := f"{receipt.status}, with tokens {selection.tokens} and omitted tokens {selection.omitted_tokens}")
exit_with_violations([] if len(selection.tokens) == 4 else [summary])
