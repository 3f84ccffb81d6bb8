#include "contracts/pool/rules/witness_codec.h"

#include "contracts/pool/rules/relation.h"
#include "ledger/wanted_format.h"

namespace pledger::pool {
namespace {

struct EarlierKeyText {
  notes::KeyNumber number = 0;
  std::string key;
};

struct PlainWitness {
  Terms terms;
  ledger::Format format{};
  Digest<notes::SpendingKeyTag> key;
  std::vector<EarlierKeyText> earlier_keys;
  notes::Membership sender;
  std::optional<notes::Membership> counterparty;
  ledger::Salt salt;
  std::optional<ledger::Salt> dummy_seed;
  ledger::Anchor anchor;
  std::vector<notes::Input> inputs;
  std::vector<Decision> decisions;
  std::vector<Output> outputs;
  std::optional<notes::HintCounters> counters;
};

}  // namespace

std::optional<Bytes> RequestWitness::encoded() const {
  // Naming every part makes a new one stop the build until it travels too.
  const auto& [anchor, inputs, decisions, outputs, earlier_keys, counters, keys, listens] = plan;
  PlainWitness plain{state->terms(),
                     anchor.format,
                     key.reveal(),
                     {},
                     sender,
                     counterparty,
                     salt,
                     dummy_seed,
                     {anchor.seal, anchor.root},
                     inputs,
                     decisions,
                     outputs,
                     counters};
  for (const auto& [number, earlier] : earlier_keys) {
    plain.earlier_keys.push_back({number, export_viewing_key(earlier)});
  }
  // A worker of release 0.6 can still prove in the formats that it knows.
  return has_numbered_keys(anchor.format) ? encode(plain, keys, listens) : encode(plain);
}

Result<std::shared_ptr<const proof::Witness>> decode_witness(const ledger::LedgerId& ledger,
                                                             ByteView bytes) {
  PlainWitness plain;
  std::vector<NumberedKey> keys;
  bool listens = false;
  Decoder in(bytes);
  if (!in.read(plain) ||
      (has_numbered_keys(plain.format) && !(in.read(keys) && in.read(listens))) ||
      !in.rest().empty()) {
    return fail("malformed", "the witness is not in a form that this release knows");
  }
  const Result<State::Ptr> state = State::of(ledger, plain.terms, {}, nullptr, plain.format);
  PLEDGER_TRY(state);
  auto witness = std::make_shared<RequestWitness>();
  witness->state = *state;
  witness->key = notes::SpendingKey(plain.key);
  witness->sender = std::move(plain.sender);
  witness->counterparty = std::move(plain.counterparty);
  witness->salt = plain.salt;
  witness->dummy_seed = plain.dummy_seed;
  witness->plan = {{plain.anchor, plain.format},
                   std::move(plain.inputs),
                   std::move(plain.decisions),
                   std::move(plain.outputs),
                   {},
                   plain.counters,
                   std::move(keys),
                   listens};
  for (const auto& [number, text] : plain.earlier_keys) {
    const Result<notes::ViewingKey> earlier = notes::import_viewing_key(text);
    PLEDGER_TRY(earlier);
    witness->plan.earlier_keys[number] = *earlier;
  }
  return witness;
}

}  // namespace pledger::pool
