// What validators and relays alike put in a reply of the feed.
#pragma once

#include "ledger/validator_set.h"
#include "net/http.h"
#include "protocol/routes.h"

namespace pledger::fanout {

// Appends as much of the file as the range asks for.
void append_file(Bytes& body, const protocol::FeedRange& range, ByteView file);

// Only scan files have a signature.
net::HttpReply seals_reply(std::vector<net::SharedBytes> body, bool is_complete,
                           std::string signature);

net::HttpReply updates_reply(const ledger::ValidatorSet& validators, uint64_t first);

net::HttpReply ask_another(std::string_view reason);

}  // namespace pledger::fanout
