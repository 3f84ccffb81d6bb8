#include "wallet/sync/certificate_fetch.h"

#include "wallet/link/times.h"

namespace pledger::wallet {

CertificateFetch::CertificateFetch(Loop& loop, Client& client, const ledger::SealHeader& header,
                                   Task on_certified)
    : loop_(loop), client_(client), header_(header), on_certified_(std::move(on_certified)) {
  ask();
}

void CertificateFetch::ask() {
  if (!on_certified_) return;
  const protocol::FeedRange range{
      .first = header_.number, .is_header_only = true, .with_certificate = true};
  FeedSources& sources = client_.feed_sources();
  const uint32_t source = sources.of_lane(asks_++ % FeedSources::kLanes);
  const auto on_response = [this, range, source](const Response& response) {
    const auto reply = protocol::read_scan_reply(range, response.body);
    if (!on_certified_ || !reply || reply->last != header_) return;
    const auto backing = client_.seal_check().check(source, *reply, response.feed_signature);
    if (backing && backing->certifies(header_.number)) std::exchange(on_certified_, nullptr)();
  };
  sources.transport().get(source, range, kTimeout, std::make_shared<net::RequestControl>(),
                          lifetime_.guard(on_response));
  loop_.after(kStall, lifetime_.guard([this] { ask(); }));
}

}  // namespace pledger::wallet
