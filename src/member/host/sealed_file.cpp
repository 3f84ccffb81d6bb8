#include "host/sealed_file.h"

#include "crypto/hash.h"
#include "crypto/random.h"
#include "host/register.h"

namespace pledger::host {
namespace {

constexpr uint8_t kSealedVersion = 1;

struct Sealed {
  Digest<struct SealedSaltTag> salt;
  Bytes ciphertext;

  crypto::Key key(const notes::Seed& host_seed) const { return key_for(as_text(salt), host_seed); }
};

}  // namespace

crypto::Key key_for(std::string_view purpose, const notes::Seed& host_seed) {
  return crypto::Key(
      crypto::hash<crypto::KeyBytes>("pledger.host", host_seed.reveal(), as_bytes(purpose)));
}

Bytes seal(const notes::Seed& host_seed, ByteView content) {
  Sealed sealed{crypto::random<decltype(Sealed::salt)>()};
  sealed.ciphertext = crypto::encrypt(sealed.key(host_seed), 0, content);
  return encode_versioned(kSealedVersion, sealed);
}

std::optional<Bytes> unseal(const notes::Seed& host_seed, ByteView sealed) {
  const auto parts = decode_versioned<Sealed>(kSealedVersion, sealed);
  if (!parts) return std::nullopt;
  return crypto::decrypt(parts->key(host_seed), 0, parts->ciphertext);
}

Result<std::optional<Bytes>> SealedFile::load() {
  auto sealed = data_.read(file_);
  PLEDGER_TRY(sealed);
  std::error_code none;
  is_latest_ = data_.of_group() != nullptr
                   ? data_.of_group()->is_vouched_for()
                   : read_symlink(witness(), none) == digest_with(sealed->value_or(Bytes()));
  if (!*sealed) return sealed;
  std::optional<Bytes> content = unseal(host_seed_, **sealed);
  if (!content) {
    return fail("storage", file_.string() +
                               " is damaged, or is another host's. The data folder and the backup "
                               "folder each have a copy");
  }
  sealed_.set(std::move(**sealed));
  return content;
}

Result<> SealedFile::write(ByteView content) {
  const std::scoped_lock lock(writing_);
  Bytes sealed = seal(host_seed_, content);
  const Result<> written = data_.write(file_, sealed);
  if (!written) return fail("storage", written.error().message);
  sealed_.set(std::move(sealed));
  if (is_latest_) tell_witness();
  return {};
}

void SealedFile::vouch() {
  const std::scoped_lock lock(writing_);
  if (!is_latest_.exchange(true)) tell_witness();
}

std::string SealedFile::digest_with(ByteView content) const {
  return to_hex(crypto::hash<Digest<struct WitnessTag>>("pledger.host.witness", host_seed_.reveal(),
                                                        as_bytes(file_.native()), content));
}

std::filesystem::path SealedFile::witness() const {
  return "/dev/shm/pledger-host-" + digest_with(as_bytes("name"));
}

// A link takes no room. If it cannot be made, the next start waits for the backup folder.
void SealedFile::tell_witness() {
  if (data_.of_group() != nullptr) return data_.of_group()->vouch();
  std::error_code costs_only_time;
  remove(witness(), costs_only_time);
  create_symlink(digest_with(*sealed()), witness(), costs_only_time);
}

}  // namespace pledger::host
