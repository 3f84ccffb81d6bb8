#include "sim/old_format.h"

#include <fmt/format.h>

#include "contracts/pool/rules/builder.h"
#include "crypto/random.h"
#include "ledger/ledger.h"
#include "notes/boxes.h"
#include "notes/format1.h"
#include "proof/mock.h"
#include "sim/leak_check.h"

namespace pledger::sim {
namespace {

using notes::MemberId;

constexpr uint16_t kPiecesInNote = 3;

class AnyWitness final : public proof::Witness {
 public:
  explicit AnyWitness(const ledger::ContractId& contract) : contract_(contract) {}
  ledger::ContractId contract() const override { return contract_; }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
    return {};
  }

 private:
  ledger::ContractId contract_;
};

// The pool's own memo, as format 1 laid it out.
struct OldMemo {
  struct Decision {
    pool::Operation operation{};
    pool::Outcome outcome{};
    uint16_t round = 0;
    notes::Amount amount;
    std::array<char, 64> ref{};
  };
  bool opening = false;
  MemberId counterparty = 0;
  std::vector<Decision> decisions;
};

struct OldNote {
  MemberId owner = 0;
  ledger::Position position = 0;
  notes::HeldNote held;
};

class OldWriter {
 public:
  explicit OldWriter(Founding& founding) : founding_(founding), scope_(founding.pool->scope()) {}

  // Gives the same notes to the same member, and keeps the transcript.
  ledger::Transaction opening_like(const ledger::Statement& opening, ledger::Position position) {
    for (MemberId member = 0;; ++member) {
      const auto effects = read_own(*founding_.pool, key_of(member), member, scan_row_of(opening),
                                    detail_row_of(opening));
      if (!effects) continue;
      notes::OwnRecord record{.memo = encode(OldMemo{.opening = true})};
      for (const notes::HeldNote& held : effects->notes) {
        record.kept.push_back({held.note.content.values, kPiecesInNote});
      }
      ledger::Statement statement{.transcript = opening.transcript,
                                  .nullifiers = opening.nullifiers};
      for (const notes::HeldNote& held : fill(statement, member, record)) {
        notes_.push_back({member, position, held});
      }
      return with_proof(scope_.ledger, statement);
    }
  }

  // Each member draws from two pieces of its first note of room.
  void add_draws(const ledger::Anchor& anchor) {
    for (MemberId member = 0; member < kMembers; ++member) {
      const auto note = std::ranges::find_if(notes_, [&](const OldNote& one) {
        return one.owner == member && pool::balances_of(one.held.note).room.cents > 0;
      });
      PLEDGER_CHECK(note != notes_.end());
      for (uint16_t index = 0; index < 2; ++index) add_draw(*note, index, anchor);
    }
  }

 private:
  notes::ViewingKey key_of(MemberId member) const {
    return notes::viewing_key(notes::spending_key(founding_.seeds.at(member).front()));
  }

  void add_draw(const OldNote& note, uint16_t index, const ledger::Anchor& anchor) {
    const auto piece = pool::Balances::of(notes::piece_values(note.held.note.content, index));
    const notes::Amount amount{piece.room.cents / 7 + index};
    const pool::LedgerRequest request{
        pool::Operation::draw, fmt::format("{}OLD{}", kRefMark, founding_.old_requests.size()),
        amount};
    OldMemo memo{.decisions = {{request.operation, pool::Outcome::committed, 0, amount}}};
    std::ranges::copy(request.ref, memo.decisions[0].ref.begin());
    const notes::PieceId spent{note.position, note.held.slot, index};
    const pool::Balances left = piece - pool::Balances{.room = amount};
    const pool::Balances debt{.drawn = amount, .cash = amount};

    ledger::Statement statement{.anchor = anchor};
    std::ranges::generate(statement.nullifiers, crypto::random<ledger::Nullifier>);
    statement.nullifiers[1] = piece_nullifier(scope_, key_of(note.owner), note.held.note, spent);
    fill(statement, note.owner,
         {.spent = {spent}, .kept = {{left.values()}, {debt.values()}}, .memo = encode(memo)});
    founding_.old_requests.push_back({note.owner, request, with_proof(scope_.ledger, statement)});
  }

  // Adds the notes, tag and box to a statement that has its nullifiers.
  std::vector<notes::HeldNote> fill(ledger::Statement& statement, MemberId member,
                                    const notes::OwnRecord& record) const {
    const notes::Channel own = notes::Channel::own(key_of(member));
    const auto salt = crypto::random<ledger::Salt>();
    const notes::MadeNotes made = make_notes_of_format1(
        {scope_, salt, own, own}, owner_of(*founding_.pool->registry().find(member)), record,
        statement.nullifiers[0]);
    statement.format = ledger::Format::v1;
    statement.contract = scope_.contract;
    statement.notes = made.commitments;
    statement.delivery = {salt, tag_of(own.tag_key(), salt)};
    statement.own_box = notes::format1::encrypt_own_record(own.box_key(scope_, salt), record);
    return made.kept;
  }

  Founding& founding_;
  notes::Scope scope_;
  std::vector<OldNote> notes_;
};

}  // namespace

ledger::Transaction with_proof(const ledger::LedgerId& ledger, ledger::Statement statement) {
  const proof::MockProver prover(proof::CpuCost::zero());
  const ledger::Proof proof =
      prover.prove(ledger, statement, AnyWitness(statement.contract)).value();
  return {std::move(statement), proof};
}

void turn_back_to_format1(Founding& founding) {
  OldWriter writer(founding);
  founding.opening_lines.clear();  // Format 1 recorded none.
  ledger::Genesis genesis = *founding.genesis;
  genesis.founding.format = ledger::Format::v1;
  ledger::Position position = 0;
  for (ledger::Step& step : genesis.founding.steps) {
    if (auto* opening = std::get_if<ledger::Transaction>(&step)) {
      *opening = writer.opening_like(opening->statement, position++);
    }
  }
  ledger::MemorySpentSet spent;
  const auto first = ledger::Ledger(founding.id, spent).found(genesis.founding).value();
  writer.add_draws({first.header.number, first.header.root});
  founding.genesis = std::make_shared<const ledger::Genesis>(std::move(genesis));
}

}  // namespace pledger::sim
