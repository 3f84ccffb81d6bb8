#include "archive/objects.h"

#include <fmt/format.h>

#include "store/checked_file.h"

namespace pledger::archive {
namespace {

constexpr uint8_t kObjectVersion = 1;
constexpr std::string_view kMarkPrefix = "pledger-archive/1 ";

tl::unexpected<Error> damaged_object(const std::string& name, std::string_view why) {
  return fail(kDamagedObject, fmt::format("{} {}", name, why));
}

std::string mark_of(const ledger::LedgerId& ledger) {
  return fmt::format("{}{}\n", kMarkPrefix, to_hex(ledger));
}

}  // namespace

// The hashes would find damage too, but only the checksum tells it from a later release's version.
Bytes encode_seals(const chain::Run& run) {
  return store::with_checksum(encode_versioned(kObjectVersion, run));
}

Result<SealsObject> get_unproved_seals(bucket::Bucket& bucket, const SealsName& name) {
  const std::string path = name_of(name);
  const auto bytes = bucket.get(path);
  PLEDGER_TRY(bytes);
  const auto content = store::without_checksum(*bytes);
  if (!content) return damaged_object(path, "fails its checksum");
  auto run = decode_versioned<chain::Run>(kObjectVersion, *content);
  if (!run && run.error().code == "unknown_version") return fail(run.error());
  if (!run || run->seals.size() != name.last - name.first + 1)
    return damaged_object(path, "does not hold the seals that it names");

  SealsObject object{name, std::move(*run)};
  for (const ledger::SealFiles& files : object.run.seals) {
    const auto header = chain::checked_header_of(files);
    if (!header || header->number != name.first + object.headers.size() ||
        (!object.headers.empty() && header->previous != hash_of(object.headers.back()))) {
      return damaged_object(path, "does not hold the seals that it names");
    }
    object.headers.push_back(*header);
  }
  if (const auto& certificate = object.run.certificate) {
    if (certificate->seal.number != name.last ||
        certificate->seal.hash != hash_of(object.headers.back())) {
      return damaged_object(path, "has the certificate of another seal");
    }
  }
  return object;
}

Result<SealsObject> get_seals(bucket::Bucket& bucket, const SealsName& name,
                              const ledger::ValidatorSet& set) {
  auto object = get_unproved_seals(bucket, name);
  if (!object || !object->run.certificate) return object;
  const Result<> holds = check_past_certificate(set, *object->run.certificate);
  if (holds) return object;
  return fail(holds.error().code == ledger::kEarlierVoters ? kLeftOutObject : kDamagedObject,
              fmt::format("{} is not certified: {}", name_of(name), holds.error().message));
}

Result<uint32_t> put_once(bucket::Bucket& bucket, const std::string& name, ByteView content,
                          uint32_t copy) {
  constexpr uint32_t kMostTries = 100;
  for (const uint32_t end = copy + kMostTries; copy < end; ++copy) {
    const Result<> written = bucket.put(copy_of(name, copy), content);
    if (written) return copy;
    if (written.error().code != bucket::kExists) return fail(written.error());
    const auto found = bucket.get(copy_of(name, copy));
    PLEDGER_TRY(found);
    if (std::ranges::equal(*found, content)) return copy;
  }
  return fail("io", fmt::format("the storage has altered {} copies of {}", kMostTries, name));
}

Result<Bytes> get_sound(bucket::Bucket& bucket, const std::string& name,
                        const std::function<bool(ByteView)>& is_sound) {
  auto first = bucket.get(name);
  if (first ? is_sound(*first) : first.error().code != bucket::kNoObject) return first;
  // A gateway may answer for every name with a page of its own, so only a listing ends the search.
  const size_t word_at = name.rfind('/') + 1;
  const auto words = bucket.list(name.substr(0, std::max<size_t>(word_at, 1) - 1));
  PLEDGER_TRY(words);
  for (const std::string& word : *words) {
    if (!word.starts_with(name.substr(word_at) + '.')) continue;
    auto found = bucket.get(name.substr(0, word_at) + word);
    if (found ? is_sound(*found) : found.error().code != bucket::kNoObject) return found;
  }
  return first ? damaged_object(name, "is damaged") : first;
}

Bytes encode_segment(const store::Segment& segment) {
  return encode_versioned(kObjectVersion, segment);
}

Result<store::Segment> get_segment(bucket::Bucket& bucket, store::SegmentIndex index,
                                   const ledger::SegmentHash& hash) {
  const auto read = [](ByteView bytes) {
    return decode_versioned<store::Segment>(kObjectVersion, bytes);
  };
  const auto is_sound = [&](ByteView bytes) { return read(bytes).map(store::hash_of) == hash; };
  return get_sound(bucket, segment_name(index, hash), is_sound).and_then(read);
}

Result<bool> has_mark(bucket::Bucket& bucket, const ledger::LedgerId& ledger) {
  const std::string own = mark_of(ledger);
  const auto found = get_sound(bucket, kMarkName, [&](ByteView bytes) {
    return bytes.size() == own.size() && as_text(bytes).starts_with(kMarkPrefix);
  });
  if (!found && is_lost_object(found.error())) return false;
  PLEDGER_TRY(found);
  if (as_text(*found) == own) return true;
  return fail("wrong_ledger",
              "this storage holds the archive of another ledger; give that ledger's genesis, or "
              "other storage");
}

Result<> put_mark(bucket::Bucket& bucket, const ledger::Genesis& genesis) {
  // The mark comes last, since a writer that finds it looks no further.
  PLEDGER_TRY(put_once(bucket, kGenesisName, ledger::encode_genesis(genesis)));
  return put_once(bucket, kMarkName, as_bytes(mark_of(id_of(genesis.charter)))).map([](uint32_t) {
  });
}

}  // namespace pledger::archive
