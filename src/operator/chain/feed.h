// A source over HTTP. The routes are those of protocol/routes.h, and one for segments'
// descriptions.
#pragma once

#include "chain/source.h"
#include "net/address.h"
#include "net/http.h"
#include "net/tls.h"

namespace pledger::chain {

// GET /v1/segments/INDEX/HASH. Status 200 carries the description, and 404 says that there is none.
std::optional<std::pair<store::SegmentIndex, ledger::SegmentHash>> parse_segment_path(
    std::string_view path);
net::HttpReply segment_reply(const Result<store::Segment>& segment);

// Answers a GET of any of these routes out of `source`. It blocks.
net::HttpReply feed_reply(Source& source, std::string_view path);

// Gets a path from the other end. It blocks.
using Get = std::function<Result<net::HttpResponse>(const std::string& path)>;
std::shared_ptr<Source> open_feed(std::string name, Get get);

inline constexpr Duration kUsualSilence = std::chrono::seconds(20);
// Keeps one connection to that server. A request fails once nothing has come for `longest_silence`,
// so a slow link still gets somewhere. The source is named by its address.
std::shared_ptr<Source> open_feed(const net::Address& address, const net::Tls& tls,
                                  Duration longest_silence = kUsualSilence);

}  // namespace pledger::chain
