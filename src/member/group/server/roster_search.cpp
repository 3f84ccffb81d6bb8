#include "group/server/roster_search.h"

#include "base/codec.h"
#include "group/entries.h"

namespace pledger::group {
namespace {

constexpr Duration kBetweenSearches = std::chrono::seconds(3);
constexpr size_t kMaxRosterBytes = 64 << 10;

}  // namespace

net::HttpReply roster_reply(const Roster& roster, const crypto::Key& key) {
  return net::make_reply(200, "application/octet-stream",
                         std::string(as_text(encrypt(key, encode(roster)))));
}

RosterSearch::RosterSearch(net::EventLoop& loop, Links& links, NodeId self, const crypto::Key& key)
    : loop_(loop),
      links_(links),
      self_(self),
      key_(key),
      tls_(net::Tls::make({.any_host = true, .admits_strangers = true}).value()) {
  ask_later();
}

void RosterSearch::ask_later() {
  loop_.after(kBetweenSearches, [this] { ask(); });
}

void RosterSearch::ask() {
  ask_later();
  clients_.clear();
  const std::array<NodeId, 2> others{NodeId((self_ + 1) % kMembers),
                                     NodeId((self_ + 2) % kMembers)};
  if (std::ranges::any_of(others, std::bind_front(&Links::can_reach, &links_))) return;
  for (const NodeId other : others) {
    clients_.push_back(net::HttpClient::open(loop_, {.server = links_.roster().seats[other].address,
                                                     .tls = tls_,
                                                     .max_body_bytes = kMaxRosterBytes}));
    clients_.back()->request({.target = kRosterPath}, kBetweenSearches,
                             std::bind_front(&RosterSearch::on_response, this));
  }
}

void RosterSearch::on_response(const Result<net::HttpResponse>& response) {
  if (!response) return;
  const auto roster = decrypt(key_, response->body).and_then(decode<Roster>);
  // A machine that has itself been replaced stays out.
  if (roster && roster->seats.size() == kMembers &&
      roster->seats[self_].authority_pem == links_.roster().seats[self_].authority_pem) {
    links_.adopt(*roster);
  }
}

}  // namespace pledger::group
