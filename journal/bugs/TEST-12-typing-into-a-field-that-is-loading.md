# TEST-12: the page's tests could type into a field before its value had come

**Found by** `oversight_test`, in one run of CI on a busy machine.

**How it showed.** The driver refused to clear the field of the approval amount, as "not currently interactable".

**Cause.** The page disables that field until the wallet has given the policy, which is right. The tests' `fill` waited for a field to exist, but not for it to be enabled.

**Fix.** It waits for both, within the same time limit.

**Shown** by giving the browser 300 ms of latency, through the driver's `set_network_conditions`. The test then failed in the same way, and passed with the fix.

**The same mistake elsewhere.** With that latency two other tests failed. `entry_test` took a list that had not come yet for the result of its search, and `pairs_page_test` signed out before its approval had been sent. Each now waits for what the page says. All sixteen suites then passed with 800 ms.
