#pragma once

#include "wallet/wallet.h"

namespace pledger::wallet {

// If release 0.1 left requests that await approval, or rejected ones, moves them into the wallet as
// soon as that is ready. The wallet then puts the rejections on the ledger.
Result<> upgrade_approvals(Loop& loop, Wallet& wallet, const Lifetime& lifetime);

}  // namespace pledger::wallet
