#include "wallet/marks.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/random.h"
#include "notes/frame.h"

namespace pledger::wallet {
namespace {

constexpr const char* kTable = "marks.1";
constexpr const char* kLastReadTable = "last_mark.1";
constexpr const char* kDeclarationTable = "marks_declaration.1";
constexpr const char* kRestoredTable = "restored_at.1";
constexpr const char* kForHeldTable = "mark_for_held.1";
constexpr const char* kDraftedTable = "marks_drafted.1";
constexpr const char* kOthersTable = "marks_last_of_others.1";
constexpr const char* kNamesTable = "marks_names.1";
constexpr const char* kLostTable = "marks_lost.1";  // By store and nonce.
constexpr const char* kLostStoresTable = "marks_lost_stores.1";
constexpr const char* kAnnouncementsTable = "marks_announcements.1";
constexpr const char* kMustAskTable = "marks_must_ask.1";
// The names of two marks. No reference can be either.
constexpr const char* kAnnouncement = "";
constexpr const char* kQuestion = "\n";
const Bytes kOnlyRow = {0};

struct Mark {
  uint32_t store = 0;
  uint32_t number = 0;
};

// A salt is a nonce, a check, and the mark under a pad that comes from both, as in SIV mode. The
// nonce keeps two copies of one store from making the same transaction. A declaration has another
// check, and its nonce is the copy's id under a pad that comes from the mark.
using Nonce = std::array<uint8_t, 3>;
using Check = std::array<uint8_t, 5>;
using Masked = std::array<uint8_t, 8>;
struct SaltParts {
  Nonce nonce;
  Check check;
  Masked mark;
};

template <class Out>
Out derive(std::string_view domain, const notes::SpendingKey& key, const auto&... values) {
  const auto digest = crypto::hash<std::array<uint8_t, 32>>(domain, key.reveal(), values...);
  Out out;
  std::copy_n(digest.begin(), out.size(), out.begin());
  return out;
}

Check check_of(const notes::SpendingKey& key, const Nonce& nonce, const Mark& mark,
               bool is_declaration) {
  return derive<Check>(
      is_declaration ? "pledger.wallet.declaration.check" : "pledger.wallet.mark.check", key, nonce,
      mark);
}

uint32_t number_in(const Nonce& nonce) { return nonce[0] | nonce[1] << 8 | nonce[2] << 16; }

uint32_t pad_for_copy(const notes::SpendingKey& key, const Mark& mark) {
  return number_in(derive<Nonce>("pledger.wallet.declaration.pad", key, mark));
}

Nonce nonce_for(const notes::SpendingKey& key, const Mark& mark, CopyId replaces) {
  const uint32_t masked = static_cast<uint32_t>(replaces) ^ pad_for_copy(key, mark);
  return {static_cast<uint8_t>(masked), static_cast<uint8_t>(masked >> 8),
          static_cast<uint8_t>(masked >> 16)};
}

Masked with_pad(const notes::SpendingKey& key, const Nonce& nonce, const Check& check,
                ByteView bytes) {
  auto pad = derive<Masked>("pledger.wallet.mark.pad", key, nonce, check);
  std::ranges::transform(pad, bytes, pad.begin(), std::bit_xor<uint8_t>());
  return pad;
}

struct Said {
  Mark mark;
  std::optional<CopyId> replaces;
  Nonce nonce{};
};

// Two clones would draft the same salt for one name, so such a mark records nothing by itself. An
// ordinary one follows it.
Nonce nonce_for(const notes::SpendingKey& key, StoreId store, const std::string& name) {
  return derive<Nonce>("pledger.wallet.mark.name", key, store, name);
}

ledger::Salt salt_of(const notes::SpendingKey& key, const Said& said) {
  const auto& [mark, replaces, given] = said;
  const Nonce nonce = replaces ? nonce_for(key, mark, *replaces) : given;
  const Check check = check_of(key, nonce, mark, replaces.has_value());
  return decode<ledger::Salt>(encode(nonce, check, with_pad(key, nonce, check, encode(mark))))
      .value();
}

std::optional<Said> said_in(const notes::SpendingKey& key, const ledger::Salt& salt) {
  const auto [nonce, check, masked] = decode<SaltParts>(encode(salt)).value();
  const Mark mark = decode<Mark>(with_pad(key, nonce, check, masked)).value();
  if (check == check_of(key, nonce, mark, false)) return Said{mark, std::nullopt, nonce};
  if (check != check_of(key, nonce, mark, true)) return std::nullopt;
  return Said{mark, CopyId{number_in(nonce) ^ pad_for_copy(key, mark)}};
}

StoreId random_store_id() { return 1 + crypto::random_below(UINT32_MAX); }

}  // namespace

CopyId random_copy_id() {
  return static_cast<CopyId>(1 + crypto::random_below(static_cast<uint32_t>(CopyId::unsaid) - 1));
}

Result<> Marks::open(Host& host) {
  host_ = &host;
  const auto last_read = host.store().get_as<ledger::Position>(kLastReadTable, kOnlyRow);
  PLEDGER_TRY(last_read);
  last_read_ = last_read->value_or(0);
  const auto restored_ms = host.store().get_as<uint64_t>(kRestoredTable, kOnlyRow);
  PLEDGER_TRY(restored_ms);
  restored_ms_ = restored_ms->value_or(0);
  const auto for_held = host.store().get_as<uint32_t>(kForHeldTable, kOnlyRow);
  PLEDGER_TRY(for_held);
  wanted_for_held_ = for_held->value_or(0);
  const auto declaration = host.store().get_as<Declaration>(kDeclarationTable, kOnlyRow);
  PLEDGER_TRY(declaration);
  declaration_ = declaration->value_or(Declaration());
  const auto drafted = host.store().get_as<std::vector<Drafted>>(kDraftedTable, kOnlyRow);
  PLEDGER_TRY(drafted);
  drafted_ = drafted->value_or(std::vector<Drafted>());
  const auto of_others = host.store().get_as<ledger::Position>(kOthersTable, kOnlyRow);
  PLEDGER_TRY(of_others);
  last_of_others_ = of_others->value_or(0);
  // Release 0.7 kept neither whose marks it had read, nor what they said.
  if (!*of_others && last_read_ != 0) {
    on_others(last_read_);
    host.store().put(kMustAskTable, kOnlyRow, encode(true));
  }
  const auto must_ask = host.store().get(kMustAskTable, kOnlyRow);
  PLEDGER_TRY(must_ask);
  must_ask_ = must_ask->has_value();
  const auto names = host.store().get_as<std::vector<std::string>>(kNamesTable, kOnlyRow);
  PLEDGER_TRY(names);
  names_ = names->value_or(std::vector<std::string>());
  const auto announcements = host.store().get_as<Announcements>(kAnnouncementsTable, kOnlyRow);
  PLEDGER_TRY(announcements);
  announcements_ = announcements->value_or(Announcements());
  return host.store().get_as<Saved>(kTable, kOnlyRow).map([&](const std::optional<Saved>& saved) {
    saved_ = saved.value_or(Saved());
    if (saved_.store != 0) return;
    saved_.store = random_store_id();
    save();
  });
}

uint32_t Marks::want() {
  saved_.wanted = saved_.drafted + 1;
  save();
  host_->wake();
  return saved_.wanted;
}

void Marks::want_named(const std::string& name) {
  names_.push_back(name);
  save_names();
  want();
}

void Marks::announce() {
  if (announcements_.made_as == saved_.store) return;
  save(Announcements{saved_.store, announcements_.has_another});
  want_named(kAnnouncement);
}

void Marks::ask_for_missed_announcements() {
  if (!std::exchange(must_ask_, false)) return;
  host_->store().erase(kMustAskTable, kOnlyRow);
  if (!announcements_.has_another) want_named(kQuestion);
}

Result<bool> Marks::has_lost_one_named(const std::string& name) const {
  const auto stores = host_->store().list_as<StoreId>(kLostStoresTable);
  PLEDGER_TRY(stores);
  for (const StoreId store : *stores) {
    const auto row =
        host_->store().get(kLostTable, encode(store, nonce_for(host_->key(), store, name)));
    PLEDGER_TRY(row);
    if (*row) return true;
  }
  return false;
}

Result<> Marks::change_saved(Storage& storage, void (*change)(Saved&)) {
  auto saved = storage.get(kTable, kOnlyRow).and_then([](const std::optional<Bytes>& row) {
    return row ? decode<Saved>(*row) : Saved();
  });
  PLEDGER_TRY(saved);
  change(*saved);
  return storage.apply_and_sync({.tables = {{kTable, {{kOnlyRow, encode(*saved)}}}}});
}

Result<> Marks::want(Storage& storage) {
  return change_saved(storage, [](Saved& saved) { saved.wanted = saved.drafted + 1; });
}

Result<> Marks::name_new_store(Storage& storage) {
  return change_saved(storage, [](Saved& saved) { saved.store = random_store_id(); });
}

void Marks::want_for_held() {
  if (wanted_for_held_ > saved_.drafted) return;
  wanted_for_held_ = saved_.drafted + 1;
  host_->store().put(kForHeldTable, kOnlyRow, encode(wanted_for_held_));
  host_->wake();
}

void Marks::when_recorded(Duration patience, Callback<bool> done) {
  const uint64_t id = next_waiter_++;
  waiters_[id] = {saved_.wanted, std::move(done)};
  host_->loop().after(are_recorded() ? Duration{} : patience,
                      lifetime_.guard([this, id] { answer(id); }));
}

void Marks::become_another_store() {
  restored_ms_ = host_->loop().unix_time_ms();
  host_->store().put(kRestoredTable, kOnlyRow, encode(restored_ms_));
  saved_.store = random_store_id();
  save();
  // A trial must send nothing, and a confirmation has a mark of its own.
  wanted_for_held_ = 0;
  names_.clear();
  save_names();
  host_->store().erase(kForHeldTable, kOnlyRow);
}

// The outbox sends nothing before the writes behind it are durable, and so not before its number.
std::optional<Draft> Marks::next(const SealView& head) {
  const bool is_wanted = saved_.recorded < std::max(saved_.wanted, wanted_for_held_);
  if (!is_wanted || std::exchange(is_in_flight_, true)) return std::nullopt;
  ++saved_.drafted;
  save();
  const bool declares_again =
      !replaces_ && declaration_.is_lost && declaration_.store == saved_.store;
  const Nonce nonce = names_.empty() ? crypto::random<Nonce>()
                                     : nonce_for(host_->key(), saved_.store, names_.front());
  const ledger::Salt salt = salt_of(
      host_->key(),
      {{saved_.store, saved_.drafted}, declares_again ? declaration_.replaces : replaces_, nonce});
  drafted_.push_back({saved_.drafted, salt});
  host_->store().put(kDraftedTable, kOnlyRow, encode(drafted_));
  // Like a request's, the tries for one mark share their nullifiers and keys.
  const ledger::Salt seed =
      notes::dummy_seed_from(encode(as_bytes("mark"), saved_.store, last_read_));
  const HintTurn turn = host_->take_turn(std::nullopt, /*most_cut=*/{});
  return Draft{
      .id = saved_.drafted,
      .build = [built = build_blank_(head, host_->key(), salt, seed, turn)] { return built; },
      .turn = turn};
}

std::optional<std::vector<HistoryLine>> Marks::read(const SealView&, const Finding& finding,
                                                    std::optional<Draft::Id> draft) {
  heed(finding, draft);
  if (!draft) return std::nullopt;
  is_in_flight_ = false;
  return std::vector<HistoryLine>();
}

void Marks::heed(const Finding& finding, std::optional<Draft::Id> draft) {
  if (finding.sender != host_->follower().self()->id) return;
  const std::optional<Said> said = said_in(host_->key(), finding.scan->delivery.salt);
  PLEDGER_CHECK(said || !draft);
  if (!said) return;
  on_read(finding.position);
  const bool is_own = said->mark.store == saved_.store;
  const auto drafted = std::ranges::find(drafted_, said->mark.number, &Drafted::number);
  const bool is_a_clones =
      drafted != drafted_.end() && drafted->salt != finding.scan->delivery.salt;
  const bool is_forgotten = is_own && (said->mark.number > saved_.drafted || is_a_clones);
  if (!draft && (!is_own || is_forgotten)) {
    on_others(finding.position);
    if (said->nonce == nonce_for(host_->key(), said->mark.store, kAnnouncement))
      save(Announcements{announcements_.made_as, /*has_another=*/true});
    if (said->nonce == nonce_for(host_->key(), said->mark.store, kQuestion))
      save(Announcements{/*made_as=*/0, announcements_.has_another});
    const bool is_catching_up = restored_ms_ != 0 && declaration_.store != saved_.store;
    if (!said->replaces && (is_forgotten || is_catching_up)) {
      host_->store().put(kLostStoresTable, encode(said->mark.store), encode(said->mark.store));
      host_->store().put(kLostTable, encode(said->mark.store, said->nonce), encode(true));
    }
  } else if (!names_.empty() && !said->replaces &&
             said->nonce == nonce_for(host_->key(), said->mark.store, names_.front())) {
    names_.erase(names_.begin());
    save_names();
  } else if (names_.empty() || said->mark.number < saved_.wanted) {
    on_recorded(said->mark.number);
  }
  if (is_own && said->replaces) save(Declaration{saved_.store, *said->replaces});
  // A draft may be from before the store took another id, and then says nothing about it.
  if (is_own || !draft)
    observer_({finding.position, is_own, is_forgotten, said->replaces, said->mark.store});
}

Result<> Marks::forget_feed() {
  save(Declaration{declaration_.store, declaration_.replaces, /*is_lost=*/true});
  if (announcements_.made_as != 0) save(Announcements{0, announcements_.has_another});
  want();
  return {};
}

// Positions rise across recoveries. So a mark after the last that it read is new, such as one from
// between two recoveries that an image has missed.
void Marks::read_again(const Finding& finding) {
  if (finding.position > last_read_) return heed(finding, std::nullopt);
  if (finding.sender != host_->follower().self()->id) return;
  const std::optional<Said> said = said_in(host_->key(), finding.scan->delivery.salt);
  if (said && said->mark.store == saved_.store && said->replaces)
    save(Declaration{saved_.store, *said->replaces});
}

Result<> Marks::skip_to(const Store& as_then) {
  return as_then.get_as<Declaration>(kDeclarationTable, kOnlyRow).map([this](const auto& then) {
    if (then && then->store == saved_.store) save(*then);
  });
}

void Marks::save(const Declaration& declaration) {
  declaration_ = declaration;
  host_->store().put(kDeclarationTable, kOnlyRow, encode(declaration_));
}

void Marks::save() { host_->store().put(kTable, kOnlyRow, encode(saved_)); }

void Marks::save(const Announcements& announcements) {
  announcements_ = announcements;
  host_->store().put(kAnnouncementsTable, kOnlyRow, encode(announcements_));
}

void Marks::save_names() { host_->store().put(kNamesTable, kOnlyRow, encode(names_)); }

void Marks::on_others(ledger::Position position) {
  last_of_others_ = position;
  host_->store().put(kOthersTable, kOnlyRow, encode(position));
}

void Marks::on_read(ledger::Position position) {
  if (last_read_ == 0) on_others(0);  // So the row is missing only after an earlier release.
  last_read_ = position;
  host_->store().put(kLastReadTable, kOnlyRow, encode(position));
}

void Marks::on_recorded(uint32_t number) {
  if (saved_.recorded < wanted_for_held_ && wanted_for_held_ <= number) {
    spdlog::info("the ledger has a mark of the requests that await approval");
  }
  saved_.recorded = std::max(saved_.recorded, number);
  save();
  if (std::erase_if(drafted_, [&](const Drafted& one) { return one.number <= number; }) > 0)
    host_->store().put(kDraftedTable, kOnlyRow, encode(drafted_));
  for (const auto& [id, waiter] : waiters_) {
    if (waiter.wanted > number) break;
    host_->loop().post(lifetime_.guard([this, id = id] { answer(id); }));
  }
}

void Marks::answer(uint64_t waiter) {
  if (auto found = waiters_.extract(waiter)) {
    found.mapped().done(saved_.recorded >= found.mapped().wanted);
  }
}

}  // namespace pledger::wallet
