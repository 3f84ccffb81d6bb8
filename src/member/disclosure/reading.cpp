#include "disclosure/reading.h"

#include "crypto/hash.h"
#include "wallet/store/database.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/chain.h"

namespace pledger::disclosure {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kReadingEpochTable = "disclosure.epoch";
// Longer than from one year's audit to the next.
constexpr std::chrono::days kReadingIsKeptFor{550};

// A key's reading can be opened only by whoever brings that key again.
template <class Hash>
Hash hash_of_subject(std::string_view use, const Inquiry& inquiry, const Search& search) {
  const notes::ViewingKey& key = search.positions.empty() ? search.key : inquiry.own_key;
  return crypto::hash<Hash>(use, inquiry.head->ledger, notes::export_viewing_key(inquiry.own_key),
                            notes::export_viewing_key(key), search.positions, search.hides_member);
}

void erase_unused_readings(const fs::path& folder) {
  std::error_code error;
  const auto oldest = fs::file_time_type::clock::now() - kReadingIsKeptFor;
  for (fs::directory_iterator one(folder, error); !error && one != fs::directory_iterator();
       one.increment(error)) {
    std::error_code ignored;
    if (one->last_write_time(ignored) < oldest) fs::remove_all(one->path(), ignored);
  }
}

// The place of a reading may be a seal that a recovery has left out. If the ledger has that number
// again, the reading finds out by itself. Otherwise it would wait for ever.
struct LastSitting {
  ledger::Epoch epoch = 0;
  ledger::SealNumber seal = 0;

  bool may_be_beyond(const wallet::SealView& head) const {
    return epoch != ledger::epoch_start_of(head.fields).epoch && seal > head.header.number;
  }
};

}  // namespace

Reading::Reading(const Inquiry& inquiry, const Search& search)
    : folder_(inquiry.folder /
              to_hex(hash_of_subject<ledger::RecordId>("reading's name", inquiry, search))
                  .substr(0, 32)),
      key_(hash_of_subject<crypto::KeyBytes>("reading's key", inquiry, search)) {}

Result<Reading> Reading::finish(const Inquiry& inquiry, Search search) {
  if (!has_index(*inquiry.head)) search.is_enough = nullptr;
  erase_unused_readings(inquiry.folder);
  Reading reading(inquiry, search);
  const auto from_disk = [&] {
    return reading.open(*inquiry.head).and_then([&] { return reading.read(inquiry, search); });
  };
  std::error_code ignored;
  const bool is_resumed = fs::exists(reading.folder_, ignored);
  Result<> done = from_disk();
  const auto may_pass = [&] {
    return done || done.error().code == kStillReading || done.error().code == "busy" ||
           done.error().code == "ledger_unreachable";
  };
  // What it had kept is damaged, is of seals that are not the ledger's, or lacks a header.
  if (is_resumed && !may_pass()) {
    reading.erase();
    done = from_disk();
  }
  if (!may_pass()) reading.erase();
  return done.map([&] { return std::move(reading); });
}

Result<> Reading::open(const wallet::SealView& head) {
  std::error_code error;
  fs::create_directories(folder_, error);
  if (!error) fs::last_write_time(folder_, fs::file_time_type::clock::now(), error);
  if (error) return fail("storage", "cannot make " + folder_.string() + ": " + error.message());
  auto storage = wallet::open_database(folder_ / "reading.db", key_);
  PLEDGER_TRY(storage);
  storage_ = std::move(*storage);
  const auto saved = storage_->get(kReadingEpochTable, {});
  PLEDGER_TRY(saved);
  const LastSitting last = decode<LastSitting>(saved->value_or(Bytes())).value_or(LastSitting{});
  return last.may_be_beyond(head) ? fail(wallet::contradiction(last.seal)) : Result<>();
}

Result<> Reading::read(const Inquiry& inquiry, Search search) {
  const auto note_sitting = [&](ledger::SealNumber seal) {
    const LastSitting sitting{ledger::epoch_start_of(inquiry.head->fields).epoch, seal};
    return storage_->apply({{{std::string(kReadingEpochTable), {{Bytes(), encode(sitting)}}}}});
  };
  // A sitting that is cut short may have got anywhere up to the ledger's end.
  PLEDGER_TRY(note_sitting(inquiry.head->header.number + ledger::kWindowSeals));
  const auto reached = inquiry.reader.read(search, storage_);
  PLEDGER_TRY(reached);
  reached_ = *reached;
  if (reached_.why == Reached::Why::out_of_time)
    return fail(kStillReading, "the wallet is still reading the ledger; ask again");
  const ledger::SealHeader& own = last()->header;
  if (reached_.why == Reached::Why::enough) {
    const auto headers = own.number > inquiry.head->header.number
                             ? fail(kNotIndexed, "the wallet's index is too old")
                             : inquiry.reader.headers(inquiry.head, {own.number});
    if (!headers && headers.error().code == kNotIndexed) {
      search.is_enough = nullptr;
      return read(inquiry, std::move(search));
    }
    PLEDGER_TRY(headers);
    if (headers->at(own.number) != own) return fail(wallet::contradiction(own.number));
  } else {
    PLEDGER_TRY(note_sitting(own.number));
  }
  if (search.seal == 0 || header(search.seal)) return {};
  return add_header(inquiry, search.seal);
}

// An earlier sitting has passed this seal.
Result<> Reading::add_header(const Inquiry& inquiry, ledger::SealNumber number) {
  if (!has_index(*inquiry.head)) return fail(kNotIndexed, "the ledger has no index of its seals");
  return inquiry.reader.headers(inquiry.head, {number}).and_then([&](const Headers& headers) {
    return storage_->apply({{{std::string(Search::kHeadersTable),
                              {{wallet::ordered_key(number), encode(headers.at(number))}}}}});
  });
}

decltype(Search::is_enough) Reading::at_switch_after(ledger::Position last_needed) {
  return [last_needed](const ledger::SealHeader& header, const wallet::Store& store) {
    if (header.format < ledger::Format::v4 || header.end <= last_needed) return false;
    const auto row = wallet::KeptRow::load(store, last_needed);
    return row && *row && (*row)->scan.format < ledger::Format::v4;
  };
}

Result<std::optional<wallet::KeptRow>> Reading::row(ledger::Position position) const {
  if (position >= last()->header.end) return std::nullopt;
  return wallet::KeptRow::load(*storage_, position);
}

Result<> Reading::each_row(const std::function<void(const wallet::KeptRow&)>& take) const {
  constexpr size_t kRowsInAPage = 256;
  wallet::KeyRange rest{{}, wallet::ordered_key(last()->header.end)};
  while (true) {
    const auto page = storage_->range(wallet::KeptRow::kTable, rest, kRowsInAPage);
    const auto rows = page.and_then(wallet::values_in<wallet::KeptRow>);
    PLEDGER_TRY(rows);
    if (rows->empty()) return {};
    std::ranges::for_each(*rows, take);
    rest.pass(page->back().key);
  }
}

Result<ledger::SealHeader> Reading::header(ledger::SealNumber number) const {
  const auto saved = storage_->get(Search::kHeadersTable, wallet::ordered_key(number));
  PLEDGER_TRY(saved);
  if (!*saved || number > last()->header.number)
    return fail("not_found", "the ledger has no such seal");
  return decode<ledger::SealHeader>(**saved);
}

void Reading::erase() {
  storage_.reset();
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

}  // namespace pledger::disclosure
