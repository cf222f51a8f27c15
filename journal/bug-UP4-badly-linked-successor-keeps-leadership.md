# UP4: a newly elected leader with broken links transfers the leadership late (open)

- **Found by** the simulation's `--quantized` mode: seed 7007718 at 71b83dd7.
- **Symptom.** The leader stops receiving. After 3 s a voter that cannot connect to three nodes is elected. It finds them down after
  0.6 s, and transfers the leadership 2.9 s later. The first acknowledgement takes 6.6 s, and the limit is 5 s.
- **Cause.** Not traced. The status reports an overload, during which `OverloadFilter` postpones a transfer by up to 2 s.
- **Tried.** No fix. No directed test shows the bug.
