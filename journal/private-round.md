# A private site's round outside its training

A model wrote this change and its tests.

## When a round is charged

**Problem (XB14b).** A site that was killed and restarted late sent a step only if its passes had ended, and one patient can lengthen them.

| Option | Result |
|---|---|
| Repeat the round if there is time (0.3.1) | Hides only early restarts. It needed a stored hold, a second witness and a stored plan, and caused PB2, PB5 and PD6 |
| Charge before the passes, and discard the results after a late restart | Whether the step's passes had begun still shows when the evaluation ended. A first step's cost depends on its census. Every such kill wastes a charge |
| Always repeat the interrupted round | A stale or finished round would be computed and charged only to be refused |
| **Keep the charges and all noisy state in memory until the release time** | Chosen. A kill leaves the disk as it was before the round, so the restart cannot depend on the passes |

No stored spending decreases, and a result is still sent only after its charge is durable and witnessed. The costs:

- A kill loses the round's passes, and a script that needs most of the round is then deferred. That was PD6, and is now the rule.
- A script that is killed has seen noisy means and counts that are never charged. They have not left the site.
- An exception of the script can follow from those means, so it makes the charges durable. A signal does not.
