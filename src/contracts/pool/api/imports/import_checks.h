// What only a wallet can find wrong with a file's rows, since it takes the party's own requests.
#pragma once

#include "contracts/pool/api/plugin.h"

namespace pledger::service {

struct Objections {
  std::vector<sheets::BadRow> bad_rows;  // In order.
  std::vector<uint32_t> lookalikes;      // Those of them that only look like other requests.
  // By row, requests with what only a wallet knows: ids, and the parts of wires.
  std::map<uint32_t, pool::LedgerRequest> completed;
};

// `done` must keep the sheet alive. An error from `done` becomes the reply.
void check_against_wallet(Context& context, const Call::Ptr& call, const sheets::Sheet& sheet,
                          absl::AnyInvocable<Result<>(Objections)> done);

}  // namespace pledger::service
