# S18c: a gradient scaler cancels the loss that trains a reserved router

**Found by.** A model, as the remainder of S18.

**Symptom.** Under a default `GradScaler`, that loss has 1/65,536 of its weight, unless the script calls `set_router_loss_weight`.

**Cause.** `_AddRouterLoss` adds an unscaled gradient, which `unscale_` then divides.

**Fix.** While the site has reserved experts and no explicit weight, `LossScale` observes `GradScaler.scale` and `update` in the
loop's thread, and the backward pass applies that factor. An explicit weight includes the factor, as before.

**Test.** `test_router_loss_follows_a_gradient_scaler` in python/tests/test_reserved_routing.py.

**Cost and limit.** Reading the factor synchronizes with the device once for each loss. Other scalers, such as DeepSpeed's, still need
the explicit weight.
