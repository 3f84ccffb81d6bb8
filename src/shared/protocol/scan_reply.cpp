#include "protocol/scan_reply.h"

namespace pledger::protocol {

std::optional<ScanReply> read_scan_reply(const FeedRange& range, ByteView body) {
  ScanReply reply{split_feed_files(body).value_or(std::vector<ByteView>())};
  if (range.with_certificate && !reply.files.empty()) {
    reply.encoded_certificate = reply.files.back();
    reply.files.pop_back();
  }
  if (reply.files.empty() || reply.files.size() > (range.is_summary ? 1 : range.count))
    return std::nullopt;

  std::vector<ledger::SealHash> hashes;
  for (const ByteView file : reply.files) {
    const auto header = ledger::read_header(file);
    if (!header || header->number - range.first >= range.count ||
        (!range.is_summary && header->number != range.first + hashes.size()) ||
        (!hashes.empty() && header->previous != hashes.back())) {
      return std::nullopt;
    }
    hashes.push_back(ledger::hash_of(*header));
    reply.last = *header;
  }
  if (reply.encoded_certificate.empty()) return reply;

  auto certificate = ledger::decode_certificate(reply.encoded_certificate);
  if (!certificate) return std::nullopt;
  const uint64_t index = certificate->seal.number - (reply.last.number + 1 - hashes.size());
  if (index >= hashes.size() || hashes[index] != certificate->seal.hash) return std::nullopt;
  reply.certificate = std::move(*certificate);
  return reply;
}

}  // namespace pledger::protocol
