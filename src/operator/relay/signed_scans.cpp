#include "relay/signed_scans.h"

#include <algorithm>

#include "ledger/seal_file.h"
#include "protocol/feed_signature.h"

namespace pledger::relay {

std::optional<SignedScans> signed_scans_in(const ledger::ValidatorSet& validators,
                                           const protocol::FeedRange& range,
                                           const net::HttpResponse& reply) {
  auto scans = protocol::read_scan_reply(range, reply.body);
  const auto signature = net::find_header(reply.headers, protocol::kFeedSignatureHeader);
  if (!scans || !signature) return std::nullopt;
  const auto signer = protocol::signer_of_feed(validators, scans->files, *signature);
  const auto is_whole = [](ByteView file) {
    return ledger::checked_content(ledger::read_header(file).value(), ledger::Part::scan, file)
        .has_value();
  };
  const auto& certificate = scans->certificate;
  if (!signer ||
      !(range.is_header_only || range.is_summary || std::ranges::all_of(scans->files, is_whole)) ||
      (certificate && !check_past_certificate(validators, *certificate))) {
    return std::nullopt;
  }
  const bool is_certified = certificate && certificate->seal.number == scans->last.number &&
                            certificate->seal.electorate == electorate_of(validators);
  return SignedScans{std::move(*scans), static_cast<ValidatorId>(*signer), std::string(*signature),
                     is_certified};
}

}  // namespace pledger::relay
