#include "audit/seal_download.h"

#include <fmt/format.h>

#include <thread>

#include "net/http_client.h"
#include "protocol/routes.h"

namespace pledger::audit {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxReplyBytes = 512 << 20;  // A genesis may be far larger than any other seal.
constexpr int kTries = 20;

Result<Bytes> get(const net::Address& address, const net::Tls& tls,
                  const protocol::FeedRange& range) {
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(500ms)) {
    auto reply =
        net::fetch(address, tls, {.target = protocol::feed_path(range)}, 60s, kMaxReplyBytes);
    if (reply && reply->status == 200 && !reply->body.empty()) return std::move(reply->body);
    if (reply && tries < kTries) continue;
    return fail("unavailable",
                fmt::format("the validator at {} does not give them ({})", to_string(address),
                            reply ? fmt::format("HTTP {}", reply->status) : reply.error().message));
  }
}

}  // namespace

// A reply may be cut short, so the part with the largest files is asked for first.
Result<std::vector<ledger::SealFiles>> download_seals(const net::Address& address,
                                                      const net::Tls& tls,
                                                      ledger::SealNumber first) {
  std::vector<ledger::SealFiles> seals(protocol::kMaxFeedSeals);
  for (const ledger::Part part :
       {ledger::Part::detail, ledger::Part::evidence, ledger::Part::scan}) {
    const auto body = get(address, tls, {first, static_cast<uint32_t>(seals.size()), part});
    PLEDGER_TRY(body);
    const auto files = protocol::split_feed_files(*body);
    PLEDGER_TRY(files);
    seals.resize(std::min(seals.size(), files->size()));
    for (size_t at = 0; at < seals.size(); ++at) seals[at][index_of(part)] = to_bytes((*files)[at]);
  }
  return seals;
}

}  // namespace pledger::audit
