# HOST-27: a row that draws and pays an exporter aborted a bank's wallet

**Fixed. Found by** the fuzzer `business`, after about 700 inputs. It is of HOST-1's kind. No release had it, since 0.5 did not split a wire in its turn.

**How it showed.** A bank uploaded a file with a `draw-and-pay` row whose counterparty was an exporter. The wallet ended with `bad_optional_access`. A single call with that content gets `bad_counterparty`.

**Cause.** The judge knows a draw-and-pay by its payment, and the request book by its draw. `Completing::work_out` took the payment to an exporter for a payback, and then asked the draw for its counterparty.

**Fix.** Only a request that is itself a payment is completed in its turn. The judge refuses the row with `no_room`, since the bank has no line at an exporter, and nothing is drawn. Refusing the row at the upload alone would not have helped a file that 0.5 had saved.

**Test.** `Wires.ARowThatDrawsAndPaysAnExporter…`. Such an upload threw before the fix, and the fuzzer's input now passes.

**The tester of the fix** uploaded such rows to the real programs, among paybacks, and tried them again. Other files were saved by 0.5 while the ledger was down, and then upgraded. Nothing aborted, the rows were refused with `no_room`, and the paybacks committed. One oddity is left. If a draw with the row's reference and amount has already committed, the row uses it, and commits as a payback of that amount.
