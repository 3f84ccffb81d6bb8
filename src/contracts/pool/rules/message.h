// How format 4 packs one request, as a message. Its head has the kind, the outcome, the round, the
// reference and the amount, and the relation checks those. Its body has the rest: see body.h.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// What a request's start says.
struct Start {
  Operation operation{};
  Outcome outcome{};
  uint16_t round = 0;
  bool has_body = false;
};

struct MessageSize {
  size_t start = 0;
  size_t bare_start = 0;  // With no outcome or round, as the counterparty reads it.
  size_t content = 0;
};

// One format's packing of requests. `earlier/message3.h` has that of formats 2 and 3.
struct MessageCodec {
  void (*pack_start)(notes::Packer&, const LedgerRequest&, Outcome, uint16_t round);
  void (*pack_content)(notes::Packer&, const LedgerRequest&);
  Start (*unpack_start)(notes::Unpacker&);
  // Fills in the reference, the amount and the details. Those of format 4 are still a body.
  void (*unpack_content)(notes::Unpacker&, const Start&, LedgerRequest&);
  MessageSize (*size_of)(const Decision&);
};

const MessageCodec& message_codec(ledger::Format format);

// A request's reference as text, and any amount.
void pack_ref_and_amount(notes::Packer& out, const LedgerRequest& request);
void unpack_ref_and_amount(notes::Unpacker& in, LedgerRequest& request);
size_t size_of_ref_and_amount(const LedgerRequest& request);

Amount unpack_amount(notes::Unpacker& in);

}  // namespace pledger::pool
