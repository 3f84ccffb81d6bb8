#include "contracts/pool/rules/key_control.h"

#include "contracts/pool/rules/memo.h"
#include "crypto/random.h"

namespace pledger::pool {
namespace {

ledger::Transcript lock_transcript(const notes::Membership& sender, ledger::Format format) {
  notes::Membership locked = sender;
  locked.member.locked = true;
  // The new root is made from the sender's path, so that path must be of the newest tree.
  ledger::Transcript transcript{ledger::Equals{notes::kRegistriesField, encode(root_of(sender))},
                                record_member(locked.member),
                                ledger::Clear{notes::kRegistriesField}};
  notes::add_registry_root(transcript, root_of(locked));
  if (format >= ledger::Format::v3) note_former_record(transcript, sender, root_of(locked));
  return transcript;
}

ledger::Transcript consent_transcript(const Succession& succession) {
  return {ledger::Equals{kSuccessionField, encode(succession)}};
}

// Both relations spend nothing and make nothing. The frame shows that the key is the sender's.
class KeyWitness final : public proof::Witness {
 public:
  KeyWitness(const notes::SpendingKey& key, const notes::Membership& sender)
      : frame_(frame_of(key, sender)) {}
  KeyWitness(const notes::SpendingKey& key, const Succession& succession,
             std::vector<notes::PublicKeys> earlier_keys)
      : frame_(frame_of(key, {{.id = succession.member,
                               .keys = succession.from,
                               .earlier_keys = std::move(earlier_keys)}})),
        consent_(consent_transcript(succession)) {}

  ledger::ContractId contract() const override { return pool::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override {
    return notes::check_frame({ledger, contract()}, frame_, transcript_in(statement.format),
                              statement);
  }

  Result<Unproved> build(const State& state, const ledger::Footing& anchor) const {
    return notes::assemble(state.scope(), frame_, anchor, transcript_in(anchor.format))
        .map([&](notes::Framed&& framed) {
          return Unproved{std::move(framed.statement), std::make_shared<KeyWitness>(*this)};
        });
  }

 private:
  static notes::Frame frame_of(const notes::SpendingKey& key, const notes::Membership& sender) {
    return {.key = key,
            .sender = sender,
            .salt = crypto::random<ledger::Salt>(),
            .memo = pack_own_memo({}),
            .names_sender = true};
  }

  ledger::Transcript transcript_in(ledger::Format format) const {
    return consent_ ? *consent_ : lock_transcript(frame_.sender, format);
  }

  notes::Frame frame_;
  std::optional<ledger::Transcript> consent_;
};

}  // namespace

Result<Unproved> build_lock(const State::Ptr& state, const notes::SpendingKey& key,
                            const ledger::Footing& anchor) {
  return state->registry().membership(key).and_then([&](const notes::Membership& sender) {
    return KeyWitness(key, sender).build(*state, anchor);
  });
}

Result<Unproved> build_consent(const State::Ptr& state, const notes::SpendingKey& key,
                               const Succession& succession) {
  const notes::Member* member = state->registry().find(succession.member);
  if (member == nullptr) return fail("unknown_member", "no member has this id");
  // Its wallets read this row too, and need the key's true number for that.
  return KeyWitness(key, succession, member->earlier_keys).build(*state, {{}, state->format()});
}

Result<std::vector<ledger::Step>> consent_steps(const Succession& succession,
                                                ledger::Transaction consent) {
  if (consent.statement.contract != contract() ||
      consent.statement.transcript != consent_transcript(succession)) {
    return fail("bad_consent", "this is not the old key's consent to this new key");
  }
  return std::vector<ledger::Step>{
      ledger::Script{contract(), {ledger::Assign{kSuccessionField, encode(succession)}}},
      std::move(consent), ledger::Script{contract(), {ledger::Clear{kSuccessionField}}}};
}

}  // namespace pledger::pool
