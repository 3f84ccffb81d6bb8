#include "contracts/pool/rules/cut.h"

#include <algorithm>

namespace pledger::pool {

std::vector<Output> cut(Amount amount, size_t count, Balances (*side)(Amount)) {
  const int64_t notes = std::min(static_cast<int64_t>(count), amount.cents);
  std::vector<Output> outputs(std::max<int64_t>(notes, 0));
  for (int64_t i = 0; i < notes; ++i) {
    outputs[i] = {side({amount.cents / notes + (i < amount.cents % notes ? 1 : 0)})};
  }
  return outputs;
}

}  // namespace pledger::pool
