# Counting the tokens that trained an expert

## Problem

Release 0.1.0 counted a token whenever a backward pass reached an expert's output. Saliency passes therefore counted (1,536 for
256), as did frozen experts. DeepSpeed-MoE's `[1, 1, capacity, width]` was taken for one image, so sites with 40 and 4,000 tokens
both reported 1. The hooks also read tensors on the host in every layer, which synchronizes a GPU, and their closures broke
`torch.compile(fullgraph=True)` and `torch.save(model)`.

## Which passes count

| Option | Why not, or what it covers |
|---|---|
| A dummy leaf whose gradient is the counts | Pure, so it compiles. It gets nothing from `autograd.grad(loss, parameters)`, which does train |
| Drop a pass once `.grad` is cleared | Right for an ordinary loop. Hand-written DP-SGD and master weights clear `.grad` after using it, and would count one micro-batch a step |
| Compare samples of the weights | Launches kernels for each expert, and misses a warm-up step at a learning rate of zero |
| **Follow `.grad` if an optimizer steps on the tensor that autograd left; otherwise count every pass that reached the parameters** | Chosen. In the second case, evaluation mode or a differentiable input marks a saliency pass |

I rejected the first three on paper. The choice still counts a pass in training mode, without a differentiable input, whose gradient
a master-weight optimizer discards. An expert that is missing from the optimizer is caught at submission, by its zero delta.

## Compiling and saving

- A hook that changes Python state fails inside a compiled checkpoint. Even setting a flag did, so that flag is a tensor.
- Each hook therefore calls one opaque operator, which is declared to mutate a dummy tensor so that it stays, in order.
- The operator finds its Python function through a tensor. An integer would specialize the graph for each layer, and a model
  compiled layer by layer would exceed the limit of eight recompilations. Ten layers compiled that way give the eager counts.
- A pickled no-op hook would need moefed at load time. A `__getstate__` on the instance leaves the hooks out instead.

## Which records reached an expert

A fused layer receives the indexes. A module per expert receives `tokens[rows]`, and `rows` is not visible. Repeating the router's
top-k is wrong under capacity limits, noise or routing by metadata, and a wrong guess makes one patient look like many over
shuffled epochs. The client instead looks each row up, by a hash of its values, in the block's whole-batch tensors. A plain sum of
the bits was too weak a hash, since permuted word counts collide. If a row is not found, the step fails.

## Cost

The device runs about three small kernels and two asynchronous copies for each fused layer. Everything else is NumPy on the host,
at the end of an optimizer's step, while the device still has that step's kernels queued. Record tracking stops for an expert that
has met its floors. With one module per expert, the host time for each expert and step fell from 365 to 170 microseconds (the
fastest of 200 steps, on a loaded machine) with a shortcut for single experts, plain dictionaries and fewer allocations. I measured
those changes only together.
