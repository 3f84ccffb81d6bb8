#include "cluster/owned_filler.h"

#include <algorithm>

#include "base/parallel.h"
#include "contracts/pool/rules/cut.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/relation.h"
#include "ledger/ledger.h"
#include "notes/boxes.h"
#include "notes/format1.h"
#include "notes/scanner.h"

namespace pledger::cluster {
namespace {

using notes::Amount;

constexpr uint64_t kMaxNotes = 1'000'000'000;

struct OpeningPiece {
  notes::PieceId id;
  ledger::Nullifier scoped_nullifier;  // The form that filler rows hold.
  pool::Balances balances;
};

// Up to `count` items from the `index`-th group of that size.
template <class T>
std::span<const T> group_of(const std::vector<T>& items, size_t index, size_t count) {
  const auto rest = std::span(items).subspan(std::min(items.size(), index * count));
  return rest.first(std::min(rest.size(), count));
}

class Owner {
 public:
  Owner(const notes::Member& member, const notes::ViewingKey& key)
      : id_(member.id),
        owner_(owner_of(member)),
        channel_(notes::Channel::own(key)),
        tag_key_(channel_.tag_key()) {}

  void read_genesis(const pool::State& state, const notes::ViewingKey& key,
                    const ledger::Seal& genesis, const notes::TagColumns& tags) {
    for (const notes::Match& match : notes::Scanner(key, id_).find(tags)) {
      const auto effects = pool::read_own(state, key, id_, genesis.scan.rows[match.row],
                                          genesis.detail.rows[match.row]);
      if (!effects) continue;
      for (const notes::HeldNote& held : effects->notes) {
        const notes::Note& note = held.note;
        for (uint16_t index = 0; index < note.content.count; ++index) {
          const notes::PieceId id{match.row, held.slot, index};
          const auto nullifier = notes::piece_nullifier(state.scope(), key, note, id);
          pieces_.push_back(
              {id, ledger::scoped(pool::contract(), nullifier), pool::balances_of(note, index)});
        }
      }
    }
  }

  notes::MemberId id() const { return id_; }
  bool has_nothing() const { return pieces_.empty(); }

  // Each row spends a fixed number of pieces, so any beyond what `rows` can spend are left unspent.
  void cut_into(size_t rows, double spread) {
    pieces_.resize(std::min(pieces_.size(), rows * ledger::kNullifiersPerTx));
    pool::Balances total;
    for (const OpeningPiece& piece : pieces_) total += piece.balances;
    const size_t count = rows * ledger::kNotesPerTx;
    const size_t of_debt = total.room == Amount{} ? count : count / 2;
    debt_ = note_values(total.drawn, of_debt, 2 * uint64_t{id_}, spread);
    room_ = note_values(total.room, count - debt_.size(), 2 * uint64_t{id_} + 1, spread);
  }

  // Keeps the row's salt, its counterparty's tag and box, and any nullifiers to spare.
  void write(const notes::Scope& scope, size_t turn, ledger::ScanRow& scan,
             ledger::DetailRow& detail) const {
    static const Bytes memo = pool::empty_memo_of_format1();
    notes::OwnRecord record{.kept = notes_in(turn), .memo = memo};
    for (const OpeningPiece& piece : group_of(pieces_, turn, ledger::kNullifiersPerTx)) {
      detail.nullifiers[record.spent.size()] = piece.scoped_nullifier;
      record.spent.push_back(piece.id);
    }
    const ledger::Salt& salt = scan.delivery.salt;
    const notes::MadeNotes made = notes::make_notes_of_format1(
        {scope, salt, channel_, channel_}, owner_, record, detail.nullifiers[0]);
    scan.leaf = ledger::leaf_of_notes(scope.contract, made.commitments);
    scan.delivery.own_tag = notes::tag_of(tag_key_, salt);
    detail.own_box = notes::format1::encrypt_own_record(channel_.box_key(scope, salt), record);
  }

 private:
  std::vector<notes::Content> notes_in(size_t turn) const {
    std::vector<notes::Content> kept;
    kept.reserve(ledger::kNotesPerTx);
    const size_t end = std::min((turn + 1) * ledger::kNotesPerTx, room_.size() + debt_.size());
    for (size_t i = turn * ledger::kNotesPerTx; i < end; ++i) {
      kept.push_back(pool::content_of(
          {i < room_.size() ? pool::as_room(room_[i]) : pool::as_debt(debt_[i - room_.size()])}));
    }
    return kept;
  }

  notes::MemberId id_;
  notes::Owner owner_;
  notes::Channel channel_;
  notes::TagKey tag_key_;
  std::vector<OpeningPiece> pieces_;
  std::vector<Amount> room_;
  std::vector<Amount> debt_;
};

// The members to whom the genesis gave something.
Result<std::vector<Owner>> read_owners(const ledger::Genesis& genesis,
                                       std::span<const notes::Seed> seeds) {
  const ledger::LedgerId id = id_of(genesis.charter);
  ledger::MemorySpentSet spent;
  ledger::Ledger ledger(id, spent);
  const auto seal = ledger.found(genesis.founding).and_then([](const ledger::Sealed& sealed) {
    return ledger::read_seal(sealed.files);
  });
  PLEDGER_TRY(seal);
  const auto state = pool::State::read(id, ledger.sealed_fields());
  PLEDGER_TRY(state);
  const notes::TagColumns tags = notes::tags_of(1, seal->scan.rows);
  std::vector<std::optional<Owner>> members(seeds.size());
  for_each_index(seeds.size(), 0, [&](size_t index) {
    const notes::ViewingKey key = notes::viewing_key(notes::spending_key(seeds[index]));
    if (const notes::Member* member = (*state)->registry().find(notes::address_of(key)))
      members[index].emplace(*member, key).read_genesis(**state, key, *seal, tags);
  });
  std::vector<Owner> owners;
  for (std::optional<Owner>& member : members) {
    if (!member) return fail("bad_seeds", "these seeds are not those of this genesis");
    if (!member->has_nothing()) owners.push_back(std::move(*member));
  }
  if (owners.empty()) return fail("bad_seeds", "the genesis gives these members nothing to own");
  return owners;
}

}  // namespace

Result<OwnedFiller> make_owned_filler(const ledger::Genesis& genesis,
                                      std::span<const notes::Seed> seeds, uint64_t notes,
                                      double spread) {
  if (notes > kMaxNotes) return fail("bad_option", "members can own at most a billion old notes");
  if (!(spread >= 0 && spread <= kMaxSpread))
    return fail("bad_option", "the spread of old notes is from 0 to 3");
  auto read = read_owners(genesis, seeds);
  PLEDGER_TRY(read);
  const auto owners = std::make_shared<std::vector<Owner>>(std::move(*read));
  const uint64_t rows = store::filler_rows(notes);
  for_each_index(owners->size(), 0, [&](size_t i) {
    (*owners)[i].cut_into(rows / owners->size() + (i < rows % owners->size() ? 1 : 0), spread);
  });
  const notes::Scope scope{id_of(genesis.charter), pool::contract()};
  OwnedFiller filler;
  for (const Owner& owner : *owners) filler.turns.push_back(owner.id());
  filler.write = [owners, scope, notes](ledger::SealNumber number, ledger::Scan& scan,
                                        ledger::Detail& detail) {
    const uint64_t first = store::filler_rows_to(notes, number - 1);
    for (size_t i = 0; i < scan.rows.size(); ++i) {
      const Owner& owner = (*owners)[(first + i) % owners->size()];
      owner.write(scope, (first + i) / owners->size(), scan.rows[i], detail.rows[i]);
    }
  };
  return filler;
}

Result<OwnedFiller> owners_of(const History& history, const ledger::Genesis& genesis,
                              std::span<const notes::Seed> seeds) {
  if (!history.owned) return OwnedFiller{};
  return make_owned_filler(genesis, seeds, history.notes, history.spread);
}

}  // namespace pledger::cluster
