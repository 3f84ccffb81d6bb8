// As in Oblivious HTTP (RFC 9458), a call is encrypted to one validator under a fresh key, and the
// reply under a key that only those two can derive. The relay between them reads neither.
#pragma once

#include "base/result.h"
#include "protocol/block_headers.h"
#include "protocol/call.h"

namespace pledger::protocol {

inline constexpr size_t kMaxEnvelopeBytes = ledger::kMaxActBytes + 1024;

// No honest call of another kind has this size.
size_t size_of_fetch_envelope();

struct EncryptedCall {
  Bytes envelope;
  crypto::Key reply_key;
};

struct OpenedCall {
  Result<Call> call;  // An error here deserves the encrypted answer `invalid`.
  crypto::Key reply_key;
};

EncryptedCall encrypt_call(const ledger::LedgerId& ledger, const crypto::ExchangeKey& validator,
                           const Call& call);

// Fails if the envelope was not encrypted to this validator of this ledger.
Result<OpenedCall> open_call(const ledger::LedgerId& ledger, const crypto::Key& validator,
                             ByteView envelope);

// Safe to call again with one key, as a replayed envelope makes a validator do.
Bytes encrypt_reply(const crypto::Key& reply_key, const Reply& reply);
Result<Reply> open_reply(const crypto::Key& reply_key, ByteView envelope);
Bytes encrypt_fetched(const crypto::Key& reply_key, Fetch::Kind kind, const Fetched& fetched);
Result<Fetched> open_fetched(const crypto::Key& reply_key, ByteView envelope);
Bytes encrypt_block(const crypto::Key& reply_key, const BlockHeaders& block);
Result<BlockHeaders> open_block(const crypto::Key& reply_key, ByteView envelope);

}  // namespace pledger::protocol
