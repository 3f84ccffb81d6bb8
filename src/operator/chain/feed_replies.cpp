#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "chain/feed.h"
#include "fanout/seal_replies.h"
#include "protocol/routes.h"

namespace pledger::chain {
namespace {

// No cache may keep it, since a recovery can give a seal's number to another seal.
net::HttpReply bytes_reply(Bytes body) {
  return fanout::seals_reply({net::share(std::move(body))}, /*is_complete=*/false, "");
}

net::HttpReply failure_reply(const Error& error) {
  // The message may name a file or a bucket, which is no business of the reader's.
  if (error.code == kNotOffered) return net::error_reply(404, "not_found", "that is not here");
  return fanout::ask_another("that cannot be read here");
}

Result<net::HttpReply> seals_reply(Source& source, const protocol::FeedRange& range) {
  if (range.is_summary) return fail(kNotOffered, "summaries are the validators'");
  const auto files = source.files(range.part, range.first, range.count);
  PLEDGER_TRY(files);
  if (files->empty()) return net::HttpReply{.status = 204};
  Bytes body;
  for (const Bytes& file : *files) fanout::append_file(body, range, file);
  if (range.with_certificate) {
    const auto found = source.headers(range.first, files->size());
    PLEDGER_TRY(found);
    protocol::append_feed_file(
        body, found->certificate ? encode_certificate(*found->certificate) : Bytes{});
  }
  return bytes_reply(std::move(body));
}

Result<net::HttpReply> reply_to(Source& source, std::string_view path) {
  if (const auto range = protocol::parse_feed_path(path)) return seals_reply(source, *range);
  if (const auto wanted = parse_segment_path(path))
    return segment_reply(source.segment(wanted->first, wanted->second));
  // A reader passes over the updates that it has already.
  if (protocol::parse_updates_path(path)) {
    return source.updates().map(
        [](const auto& updates) { return bytes_reply(ledger::encode_updates(updates)); });
  }
  if (path != protocol::kNewestSealPath) return fail(kNotOffered, "there is no such route");
  return source.newest().map([](ledger::SealNumber number) {
    return net::make_reply(200, "text/plain", std::to_string(number));
  });
}

}  // namespace

std::optional<std::pair<store::SegmentIndex, ledger::SegmentHash>> parse_segment_path(
    std::string_view path) {
  constexpr std::string_view kPrefix = "/v1/segments/";
  if (!path.starts_with(kPrefix)) return std::nullopt;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(path.substr(kPrefix.size())), '/');
  store::SegmentIndex index = 0;
  if (words.size() != 2 || !absl::SimpleAtoi(words[0], &index)) return std::nullopt;
  const auto hash = decode<ledger::SegmentHash>(from_hex(words[1]).value_or(Bytes{}));
  return hash ? std::optional(std::pair(index, *hash)) : std::nullopt;
}

net::HttpReply segment_reply(const Result<store::Segment>& segment) {
  return segment ? bytes_reply(encode(*segment)) : failure_reply(segment.error());
}

net::HttpReply feed_reply(Source& source, std::string_view path) {
  auto reply = reply_to(source, path);
  return reply ? std::move(*reply) : failure_reply(reply.error());
}

}  // namespace pledger::chain
