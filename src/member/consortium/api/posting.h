// Puts a bank's posts on the ledger.
#pragma once

#include "consortium/api/public_view.h"

namespace pledger::service {

struct Posting {
  std::vector<Bytes> posts;
  Slots::Slot turn;  // See with_turn_to_post.
  std::function<Result<>(SealAnswer)> with_fresh_seal;
  // Exactly one of these runs, unless the first fails.
  std::function<Result<>(const consortium::PublicView&)> then;
  std::function<void(const Error&)> on_error;
};

// Makes as many posts at once as the wallet has cores, until the ledger has them all. So one that
// failed is made again.
void post_all(Context& context, const Posting& posting);

}  // namespace pledger::service
