#include "protocol/envelope.h"

#include "crypto/hash.h"
#include "crypto/random.h"
#include "protocol/padding.h"

namespace pledger::protocol {
namespace {

constexpr uint8_t kEnvelopeVersion = 1;

struct CallEnvelope {
  crypto::ExchangeKey ephemeral;
  Bytes encrypted;
};

struct ReplyEnvelope {
  uint64_t nonce = 0;
  Bytes encrypted;
};

struct Keys {
  crypto::Key call;
  crypto::Key reply;
};

Keys derive_keys(const ledger::LedgerId& ledger, const crypto::Key& shared,
                 const crypto::ExchangeKey& ephemeral) {
  const auto derive = [&](std::string_view domain) {
    return crypto::Key(crypto::hash<crypto::KeyBytes>(domain, shared.reveal(), ledger, ephemeral));
  };
  return {derive("pledger.call-key"), derive("pledger.reply-key")};
}

Bytes reply_envelope(const crypto::Key& reply_key, ByteView plain) {
  const auto nonce = crypto::random<uint64_t>();
  return encode_versioned(kEnvelopeVersion,
                          ReplyEnvelope{nonce, crypto::encrypt(reply_key, nonce, plain)});
}

Result<Bytes> plain_reply(const crypto::Key& reply_key, ByteView envelope) {
  const auto parts = decode_versioned<ReplyEnvelope>(kEnvelopeVersion, envelope);
  PLEDGER_TRY(parts);
  auto plain = crypto::decrypt(reply_key, parts->nonce, parts->encrypted);
  if (!plain) return fail("malformed", "the reply is not encrypted to this call");
  return std::move(*plain);
}

}  // namespace

size_t size_of_fetch_envelope() {
  static const size_t kSize = encoded_size(
      kEnvelopeVersion,
      CallEnvelope{{},
                   crypto::encrypt(crypto::Key(crypto::KeyBytes{}), 0, encode_padded(Fetch{}))});
  return kSize;
}

EncryptedCall encrypt_call(const ledger::LedgerId& ledger, const crypto::ExchangeKey& validator,
                           const Call& call) {
  const crypto::Key secret = crypto::random_key();
  const crypto::ExchangeKey ephemeral = crypto::exchange_key(secret);
  // A validator that published a weak key gets an envelope that nobody can open.
  const crypto::Key shared = crypto::shared_key(secret, validator).value_or(secret);
  const Keys keys = derive_keys(ledger, shared, ephemeral);
  const CallEnvelope envelope{ephemeral, crypto::encrypt(keys.call, 0, encode_padded(call))};
  return {encode_versioned(kEnvelopeVersion, envelope), keys.reply};
}

Result<OpenedCall> open_call(const ledger::LedgerId& ledger, const crypto::Key& validator,
                             ByteView envelope) {
  if (envelope.size() > kMaxEnvelopeBytes) return fail("too_large", "the call is over 513 KiB");
  const auto parts = decode_versioned<CallEnvelope>(kEnvelopeVersion, envelope);
  PLEDGER_TRY(parts);
  if (const auto shared = crypto::shared_key(validator, parts->ephemeral)) {
    const Keys keys = derive_keys(ledger, *shared, parts->ephemeral);
    if (const auto plain = crypto::decrypt(keys.call, 0, parts->encrypted)) {
      return OpenedCall{decode_padded(*plain), keys.reply};
    }
  }
  return fail("malformed", "the call is not encrypted to this validator of this ledger");
}

Bytes encrypt_reply(const crypto::Key& reply_key, const Reply& reply) {
  return reply_envelope(reply_key, encode(reply));
}

Result<Reply> open_reply(const crypto::Key& reply_key, ByteView envelope) {
  return plain_reply(reply_key, envelope).and_then(decode<Reply>);
}

Bytes encrypt_fetched(const crypto::Key& reply_key, Fetch::Kind kind, const Fetched& fetched) {
  return reply_envelope(reply_key, encode_fetched(kind, fetched));
}

Result<Fetched> open_fetched(const crypto::Key& reply_key, ByteView envelope) {
  return plain_reply(reply_key, envelope).and_then(decode_fetched);
}

Bytes encrypt_block(const crypto::Key& reply_key, const BlockHeaders& block) {
  return reply_envelope(reply_key, encode_block_headers(block));
}

Result<BlockHeaders> open_block(const crypto::Key& reply_key, ByteView envelope) {
  return plain_reply(reply_key, envelope).and_then(decode_before_zeros<BlockHeaders>);
}

}  // namespace pledger::protocol
