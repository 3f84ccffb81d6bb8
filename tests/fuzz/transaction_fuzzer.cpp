// What a wallet sends a validator. Whatever is accepted must get one verdict, and reach a second
// replica unchanged through its seal.
#include "base/check.h"
#include "ledger/sample.h"
#include "protocol/envelope.h"
#include "protocol/padding.h"

namespace {

using namespace pledger;

void judge(ledger::Record record) {
  ledger::sample::Chain chain;
  // A fuzzer would never guess the root, nor forge the governors' signatures.
  if (auto* act = std::get_if<ledger::Act>(&record)) {
    for (const uint32_t index : {0, 1}) {
      act->endorsements.push_back(endorse(chain.id, act->motion, ledger::sample::governor(index)));
    }
  } else {
    std::get<ledger::Transaction>(record).statement.anchor.root = chain.anchor().root;
  }
  if (!ledger::prepare(chain.id, record)) return;
  const ledger::Receipt receipt = chain.submit(record);
  if (std::holds_alternative<ledger::Transaction>(record)) {
    PLEDGER_CHECK(chain.submit(record) == receipt);
  }
  if (receipt.verdict != ledger::Verdict::committed) return;

  chain.seal();
  const ledger::Seal seal = ledger::read_seal(chain.seals.back().files).value();
  PLEDGER_CHECK(ledger::records_of(seal).value() == std::vector{record});
  ledger::sample::Chain replica;
  PLEDGER_CHECK(replica.ledger.absorb(seal));
  PLEDGER_CHECK(replica.ledger.head_hash() == chain.ledger.head_hash());
}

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
  const Bytes envelope = protocol::seal_call({}, crypto::exchange_key(validator), call).envelope;
  const auto opened = protocol::open_call({}, validator, envelope);
  PLEDGER_CHECK(opened.has_value() == (envelope.size() <= protocol::kMaxEnvelopeBytes));
  PLEDGER_CHECK(!opened || encode(opened->call.value()) == encode(call));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  PLEDGER_CHECK(!protocol::open_call({}, crypto::Key(crypto::KeyBytes{{1}}), input));
  PLEDGER_CHECK(!protocol::open_reply(crypto::Key(crypto::KeyBytes{{1}}), input));
  const auto call = protocol::decode_padded(input);
  if (!call) return 0;
  check_envelope(*call, input);
  if (const auto* record = std::get_if<ledger::Record>(&*call)) judge(*record);
  return 0;
}
