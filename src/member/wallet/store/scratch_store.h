// For trying out what some writes would come to.
#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

// It begins with the rows of another store, which it never changes. It saves nothing, so it must
// not outlive the loop's task that made it.
class ScratchStore final : private Workers {
 public:
  ScratchStore(Loop& loop, const Store& real);

  Store& store() { return store_; }

 private:
  void run(Task work) override;

  Store store_;
};

}  // namespace pledger::wallet
