"""After one read-only validation, the private step of a bfloat16 model with LoRA is refused as already trained.

The control omits the validation.
"""

import peft
import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

is_control, model = parse_control_flag(__doc__), ClinicModel().bfloat16()
patients = {identifier: tokens.bfloat16() for identifier, tokens in create_patients(20).items()}
with start_cluster(model) as cluster:
    config = peft.LoraConfig(r=2, target_modules=r"experts\.\d\.[02]", modules_to_save=["gate"])
    model = peft.get_peft_model(model, config)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(3):
            if not is_control:
                with torch.no_grad():
                    model(patients["patient-0"])
            try:
                training_round.train_patients(patients, model.compute_loss)
            except moefed.ModelMismatchError as error:
                exit_with_violations([f"an unchanged model is refused: {error}"])
            print(training_round.submit().status)
exit_with_violations([])
