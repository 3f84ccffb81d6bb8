#include "audit/seal_download.h"

#include <fmt/format.h>

#include <thread>

#include "chain/feed.h"
#include "protocol/routes.h"

namespace pledger::audit {

Result<std::vector<ledger::SealFiles>> download_seals(const net::Address& address,
                                                      const net::Tls& tls,
                                                      ledger::SealNumber first) {
  using namespace std::chrono_literals;
  constexpr int kTries = 20;
  const auto source = chain::open_feed(address, tls, 60s);
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(500ms)) {
    auto seals = seals_from(*source, first, protocol::kMaxFeedSeals);
    if (seals && !seals->empty()) return seals;
    const bool has_answered = seals || seals.error().code == "unavailable";
    if (has_answered && tries < kTries) continue;
    return fail("unavailable",
                fmt::format("the validator at {} does not give them ({})", to_string(address),
                            seals ? "it has none so new" : seals.error().message));
  }
}

}  // namespace pledger::audit
