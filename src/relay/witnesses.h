#pragma once

#include "relay/canvass.h"

namespace pledger::relay {

// A validator's word for a seal, and so for all the seals before it.
struct SignedHeader {
  ledger::SealHeader header;
  ValidatorId signer = 0;
  std::string signature;
};

// The files of a reply, if there are as many as the range allows.
std::optional<std::vector<ByteView>> files_in(const protocol::FeedRange& range,
                                              const net::HttpResponse& reply);

// The last header of a reply with scan files, if those are the range's, are whole, form a chain,
// and are signed by a present validator.
std::optional<SignedHeader> signed_header_in(const ledger::ValidatorSet& validators,
                                             const protocol::FeedRange& range,
                                             const net::HttpResponse& reply);

// Waits until two validators have signed the same header for a seal, which need not exist yet.
// Otherwise one validator's false seal would reach every wallet of this relay.
class Witnesses {
 public:
  // `done` gets the first of the two, in a task of its own.
  Witnesses(const FeedPorts& ports, ledger::SealNumber seal, std::optional<SignedHeader> known,
            Callback<SignedHeader> done);

 private:
  void note_if_unreadable(ValidatorId from, const protocol::FeedRange& range,
                          const net::HttpResponse& reply);
  bool count(SignedHeader vote);

  const FeedPorts ports_;
  Callback<SignedHeader> done_;
  std::vector<SignedHeader> votes_;
  bool has_met_later_format_ = false;
  std::optional<Canvass> canvass_;
  Lifetime lifetime_;
};

}  // namespace pledger::relay
