// The files of a validator's folder. docs/developers/storage.md describes them.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace pledger::store {

inline constexpr const char* kIdentityName = "identity";
inline constexpr const char* kCheckpointName = "checkpoint";
inline constexpr const char* kSuspectRunsName = "suspect-runs";
inline constexpr const char* kSpentAuditName = "nullifier-check";
inline constexpr const char* kSnapshotName = "snapshot";
inline constexpr const char* kAddressName = "address";
inline constexpr const char* kOwnerName = "owner";
inline constexpr const char* kClocksName = "clocks";
inline constexpr const char* kCertificateName = "certificate";
inline constexpr const char* kRivalsName = "rivals";
inline constexpr const char* kBadProofName = "bad-proof";
inline constexpr const char* kEpochName = "epoch";
inline constexpr const char* kGoneName = "gone-segments";

// A number follows each of these.
inline constexpr const char* kLogPrefix = "log-";
inline constexpr const char* kNewestLogPrefix = "newest-log-";
inline constexpr const char* kSetAsidePrefix = "damaged-";  // The file's old name follows that.
inline constexpr const char* kSparePrefix = "spare-";
inline constexpr const char* kSealsPrefix = "seals-";
inline constexpr const char* kIndexPrefix = "index-";
inline constexpr const char* kRepairPrefix = "repair-";
inline constexpr const char* kRunPrefix = "spent-";
inline constexpr const char* kKeptCheckpointPrefix = "kept-checkpoint-";
inline constexpr const char* kSegmentPrefix = "segment-";
inline constexpr const char* kShardPrefix = "shard-";
inline constexpr const char* kShardDraftPrefix = "draft-shard-";
inline constexpr const char* kStripesPrefix = "stripes-";
inline constexpr const char* kCertificatesPrefix = "certificates-";
inline constexpr const char* kAttestersPrefix = "attesters-";
inline constexpr const char* kCacheStartPrefix = "cache-start-";
inline constexpr const char* kCacheSealsPrefix = "cache-seals-";
inline constexpr const char* kCacheSummariesPrefix = "cache-summaries-";
inline constexpr const char* kCacheRowsPrefix = "cache-rows-";

// No count comes near the first digit, so a zero there tells a number from a date and time.
inline constexpr size_t kNumberDigits = 12;

// Whether a file is one of the above, and so not one that the operator keeps in the folder.
inline bool is_stores_name(std::string_view name) {
  constexpr std::array kNames{kIdentityName, kCheckpointName,  kSuspectRunsName, kSnapshotName,
                              kAddressName,  kCertificateName, kRivalsName,      kEpochName,
                              kBadProofName, kSpentAuditName,  kOwnerName,       kGoneName,
                              kClocksName};
  constexpr std::array kPrefixes{kLogPrefix,        kNewestLogPrefix,    kSetAsidePrefix,
                                 kSparePrefix,      kSealsPrefix,        kIndexPrefix,
                                 kRepairPrefix,     kRunPrefix,          kKeptCheckpointPrefix,
                                 kSegmentPrefix,    kShardPrefix,        kShardDraftPrefix,
                                 kStripesPrefix,    kCertificatesPrefix, kAttestersPrefix,
                                 kCacheStartPrefix, kCacheSealsPrefix,   kCacheSummariesPrefix,
                                 kCacheRowsPrefix};
  if (std::ranges::find(kNames, name) != kNames.end()) return true;
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) {
    if (!name.starts_with(prefix)) return false;
    const size_t end = std::min(name.find_first_not_of("0123456789", prefix.size()), name.size());
    const bool has_right_end =
        prefix == kSetAsidePrefix ? name.substr(end).starts_with('-') : end == name.size();
    return end - prefix.size() == kNumberDigits && name[prefix.size()] == '0' && has_right_end;
  });
}

}  // namespace pledger::store
