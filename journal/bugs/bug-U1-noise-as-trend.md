# U1: privacy noise raised "getting worse"

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** In the default mode a site was named at 22 of 25 versions, also while its exact loss fell.

**Cause.** One low noisy report stayed the site's best.

**Fix.** A site with privacy charges is judged by means of five reports, which must differ by five standard errors. The noise is estimated
from consecutive differences. The cost is that such a site is not named before its tenth report.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs: `privacy_noise_is_no_trend_but_a_real_decline_is`.
