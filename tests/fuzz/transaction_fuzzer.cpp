// What a wallet sends a validator. Whatever is accepted must get one verdict, and reach a second
// replica unchanged through its seal.
#include "base/check.h"
#include "ledger/sample.h"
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

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto call = protocol::decode_padded(ByteView(data, size));
  if (!call) return 0;
  if (const auto* record = std::get_if<ledger::Record>(&*call)) judge(*record);
  return 0;
}
