// A feed reply of scan files, of their headers or of their summary, as relays and wallets both take
// it apart.
#pragma once

#include "ledger/certificate.h"
#include "protocol/routes.h"

namespace pledger::protocol {

struct ScanReply {
  std::vector<ByteView> files;  // In the reply's body, as `encoded_certificate` is.
  ledger::SealHeader last;
  std::optional<ledger::Certificate> certificate;
  ByteView encoded_certificate;
};

// None unless the headers are the range's and form a chain, and any certificate names one of them.
// It checks no signature, and no file against its header.
std::optional<ScanReply> read_scan_reply(const FeedRange& range, ByteView body);

}  // namespace pledger::protocol
