#include "fanout/seal_replies.h"

#include "ledger/seal_file.h"
#include "protocol/feed_signature.h"

namespace pledger::fanout {

void append_file(Bytes& body, const protocol::FeedRange& range, ByteView file) {
  if (range.is_header_only) {
    const auto header = ledger::read_header(file);
    file = file.first(header ? ledger::preamble_size(header->format, ledger::Part::scan) : 0);
  }
  protocol::append_feed_file(body, file);
}

net::HttpReply seals_reply(std::vector<net::SharedBytes> body, bool is_complete,
                           std::string signature) {
  net::Headers headers{
      {"Content-Type", "application/octet-stream"},
      {"Cache-Control", is_complete ? "public, max-age=31536000, immutable" : "no-store"}};
  if (!signature.empty())
    headers.emplace_back(protocol::kFeedSignatureHeader, std::move(signature));
  return {200, std::move(headers), std::move(body)};
}

net::HttpReply updates_reply(const ledger::ValidatorSet& validators, uint64_t first) {
  return {200,
          {{"Content-Type", "application/octet-stream"}, {"Cache-Control", "no-store"}},
          {net::share(ledger::encode_updates(validators.updates_from(first)))}};
}

net::HttpReply ask_another(std::string_view reason) {
  return net::error_reply(503, "unavailable", std::string(reason) + "; ask another server");
}

}  // namespace pledger::fanout
