// The plain text of an envelope, and envelopes that nobody encrypted.
#include "base/check.h"
#include "protocol/envelope.h"
#include "protocol/padding.h"

namespace {

using namespace pledger;

// Only zeros may follow a call, all short records look alike, and the call survives its envelope.
void check_envelope(const protocol::Call& call, ByteView input) {
  Bytes plain = encode(call);
  const bool is_short_record =
      std::holds_alternative<ledger::Record>(call) && plain.size() < protocol::kLeastRecordBytes;
  const size_t padded_size = is_short_record ? protocol::kLeastRecordBytes : plain.size();
  PLEDGER_CHECK(protocol::encode_padded(call).size() == padded_size);
  plain.resize(input.size());
  PLEDGER_CHECK(plain == to_bytes(input));

  const crypto::Key validator(crypto::KeyBytes{{1}});
  const Bytes envelope = protocol::encrypt_call({}, crypto::exchange_key(validator), call).envelope;
  const auto opened = protocol::open_call({}, validator, envelope);
  PLEDGER_CHECK(opened.has_value() == (envelope.size() <= protocol::kMaxEnvelopeBytes));
  PLEDGER_CHECK(!opened || encode(opened->call.value()) == encode(call));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  PLEDGER_CHECK(!protocol::open_call({}, crypto::Key(crypto::KeyBytes{{1}}), input));
  PLEDGER_CHECK(!protocol::open_reply(crypto::Key(crypto::KeyBytes{{1}}), input));
  if (const auto call = protocol::decode_padded(input)) check_envelope(*call, input);
  return 0;
}
