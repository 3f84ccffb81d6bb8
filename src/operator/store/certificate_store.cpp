#include "store/certificate_store.h"

#include <algorithm>

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

using ledger::Certificate;

constexpr uint8_t kCertificatesVersion = 1;
constexpr size_t kRecentCertificates = 256;
constexpr ledger::SealNumber kSealsForOneFile = 4096;

ledger::SealNumber certified_by(const Certificate& certificate) { return certificate.seal.number; }

// A file is named for the first seal that it could certify.
uint64_t file_for(ledger::SealNumber number) { return number - number % kSealsForOneFile; }

// Of two for one seal, it gives the later voters'.
std::optional<Certificate> first_from(const auto& certificates, ledger::SealNumber number) {
  const auto found = std::ranges::lower_bound(certificates, number, {}, certified_by);
  if (found == certificates.end()) return std::nullopt;
  return *std::prev(std::ranges::upper_bound(certificates, certified_by(*found), {}, certified_by));
}

bool hands_over(const ledger::SealVote& from, const ledger::SealVote& to) {
  return from.electorate.epoch == to.electorate.epoch && from.electorate < to.electorate &&
         from.number <= to.number;
}

void append_last(auto& certificates, const Certificate& certificate) {
  while (!certificates.empty() && certified_by(certificates.back()) >= certified_by(certificate) &&
         !hands_over(certificates.back().seal, certificate.seal)) {
    certificates.pop_back();
  }
  certificates.push_back(certificate);
}

}  // namespace

bool is_newer(const ledger::SealVote& one, const ledger::SealVote& other) {
  return std::tie(one.electorate, one.number) > std::tie(other.electorate, other.number);
}

Result<std::unique_ptr<CertificateStore>> CertificateStore::open(FileSystem& disk) {
  std::unique_ptr<CertificateStore> store(new CertificateStore(disk));
  auto files = list_numbers(disk, kCertificatesPrefix);
  PLEDGER_TRY(files);
  store->files_ = std::move(*files);
  auto newest = load_checked<Certificate>(disk, kCertificateName, kCertificatesVersion);
  if (!newest && !is_lost(newest.error())) return fail(newest.error());
  if (!newest && !store->files_.empty()) {
    if (const auto kept = store->kept_in(store->files_.back()); !kept.empty()) newest = kept.back();
  }
  if (newest) store->recent_.push_back(std::move(*newest));
  return store;
}

void CertificateStore::add(const Certificate& certificate) {
  const std::lock_guard lock(mutex_);
  const ledger::SealVote& seal = certificate.seal;
  const ledger::SealVote last = recent_.empty() ? ledger::SealVote{} : recent_.back().seal;
  if (!is_newer(seal, last)) return;
  if (!recent_.empty() && hands_over(last, seal)) append_last(unkept_, recent_.back());
  if (recent_.empty() || seal.electorate != last.electorate ||
      seal.number / kSealsForOneKept != last.number / kSealsForOneKept) {
    append_last(unkept_, certificate);
  }
  append_last(recent_, certificate);
  if (recent_.size() > kRecentCertificates) recent_.pop_front();
}

std::optional<Certificate> CertificateStore::newest() const {
  const std::lock_guard lock(mutex_);
  return recent_.empty() ? std::nullopt : std::optional(recent_.back());
}

std::optional<Certificate> CertificateStore::recent_at_or_after(ledger::SealNumber number) const {
  const std::lock_guard lock(mutex_);
  return first_from(recent_, number);
}

std::vector<Certificate> CertificateStore::kept_in(uint64_t file) const {
  return load_checked<std::vector<Certificate>>(disk_, numbered_name(kCertificatesPrefix, file),
                                                kCertificatesVersion)
      .value_or(std::vector<Certificate>{});
}

std::optional<uint64_t> CertificateStore::file_from(uint64_t file) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::lower_bound(files_, file);
  return found == files_.end() ? std::nullopt : std::optional(*found);
}

std::optional<Certificate> CertificateStore::at_or_after(ledger::SealNumber number) const {
  std::optional<Certificate> recent = recent_at_or_after(number);
  if (const std::lock_guard lock(mutex_); !recent || certified_by(recent_.front()) <= number) {
    return recent;
  }
  for (auto file = file_from(file_for(number)); file; file = file_from(*file + 1)) {
    if (auto kept = first_from(kept_in(*file), number)) {
      return certified_by(*kept) < certified_by(*recent) ? kept : recent;
    }
  }
  return recent;
}

std::optional<Certificate> CertificateStore::by_voters_of(ledger::SealNumber number) const {
  for (auto file = file_from(file_for(number)); file; file = file_from(*file + 1)) {
    for (const Certificate& kept : kept_in(*file)) {
      if (certified_by(kept) >= number) return kept;
    }
  }
  return recent_at_or_after(number);
}

std::optional<Certificate> CertificateStore::newest_within(ledger::SealNumber first,
                                                           ledger::SealNumber last) const {
  const auto within = [&](const auto& certificates) -> std::optional<Certificate> {
    const auto after = std::ranges::upper_bound(certificates, last, {}, certified_by);
    if (after == certificates.begin() || certified_by(*std::prev(after)) < first) return {};
    return *std::prev(after);
  };
  if (const std::lock_guard lock(mutex_); auto recent = within(recent_)) return recent;
  std::optional<Certificate> found;
  for (auto file = file_from(file_for(first)); file && *file <= last; file = file_from(*file + 1)) {
    if (auto kept = within(kept_in(*file))) found = std::move(kept);
  }
  return found;
}

std::vector<Certificate> CertificateStore::handovers() const {
  std::unique_lock lock(mutex_);
  const std::vector<uint64_t> files = files_;
  lock.unlock();
  std::vector<Certificate> found;
  if (!files.empty()) add_handovers(files, found);
  const ledger::Electorate present = newest().value_or(Certificate{}).seal.electorate;
  std::erase_if(found, [&](const Certificate& one) { return one.seal.electorate == present; });
  return found;
}

// `found` has the last certificate so far of each set. Voters seldom change, so few files are read.
void CertificateStore::add_handovers(std::span<const uint64_t> files,
                                     std::vector<Certificate>& found) const {
  const auto has_same_voters = [&](const Certificate& one) {
    return !found.empty() && found.back().seal.electorate == one.seal.electorate;
  };
  const std::vector<Certificate> last = kept_in(files.back());
  if (files.size() > 1 && (last.empty() || !has_same_voters(last.back()))) {
    add_handovers(files.first(files.size() / 2), found);
    return add_handovers(files.subspan(files.size() / 2), found);
  }
  for (const Certificate& one : last) {
    if (has_same_voters(one)) found.pop_back();
    found.push_back(one);
  }
}

Result<> CertificateStore::keep(const std::vector<Certificate>& certificates) {
  for (auto next = certificates.begin(); next != certificates.end();) {
    const uint64_t file = file_for(certified_by(*next));
    std::vector<Certificate> kept = kept_in(file);
    for (; next != certificates.end() && file_for(certified_by(*next)) == file; ++next) {
      append_last(kept, *next);
    }
    PLEDGER_TRY(
        save_checked(disk_, numbered_name(kCertificatesPrefix, file), kCertificatesVersion, kept));
    const std::lock_guard lock(mutex_);
    const auto place = std::ranges::lower_bound(files_, file);
    if (place == files_.end() || *place != file) files_.insert(place, file);
  }
  return {};
}

Result<ledger::SealVote> CertificateStore::save() {
  std::unique_lock lock(mutex_);
  if (recent_.empty()) return ledger::SealVote{};
  const Certificate last = recent_.back();
  const std::vector<Certificate> due = unkept_;
  lock.unlock();
  PLEDGER_TRY(keep(due));
  PLEDGER_TRY(save_checked(disk_, kCertificateName, kCertificatesVersion, last));
  lock.lock();
  std::erase_if(unkept_, [&](const Certificate& one) { return !is_newer(one.seal, last.seal); });
  return last.seal;
}

}  // namespace pledger::store
