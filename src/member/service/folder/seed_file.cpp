#include "service/folder/seed_file.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/strings/ascii.h>

#include "base/codec.h"
#include "base/files.h"
#include "crypto/random.h"

namespace pledger::service {
namespace {

constexpr uint8_t kVersion = 1;

}  // namespace

// Up to release 0.4 a seed was sealed with the file's bytes, with any byte-order mark among them.
Result<std::vector<std::string>> spellings_of(const passphrase::Source& source) {
  const Result<std::string> given = passphrase::read(source);
  std::vector<std::string> spellings;
  if (given) spellings = {*given, std::string(kUtf8Mark) + *given};
  // A pipe can be read only once.
  if (std::error_code error;
      source.command.line.empty() && std::filesystem::is_regular_file(source.file, error)) {
    const std::string bytes(as_text(read_file(source.file).value_or(Bytes())));
    const std::string raw(absl::StripAsciiWhitespace(bytes));
    if (!raw.empty() && std::ranges::count(spellings, raw) == 0) spellings.push_back(raw);
  }
  if (spellings.empty()) return fail(given.error());
  return spellings;
}

Result<OpenedSeed> unseal_seed(const Bytes& sealed, std::span<const std::string> passphrases) {
  const auto file = decode_versioned<passphrase::Sealed>(kVersion, sealed);
  PLEDGER_TRY(file);
  for (const std::string& passphrase : passphrases) {
    auto text = passphrase::unseal(passphrase, *file);
    if (!text) continue;
    return notes::import_seed(as_text(*text)).map([&](const notes::Seed& seed) {
      return OpenedSeed{seed, sealed, passphrase};
    });
  }
  return fail("wrong_passphrase", "the passphrase does not decrypt the seed");
}

Error wrong_passphrase(const Config& config, const passphrase::Source& source) {
  return {"wrong_passphrase",
          source.description() + " does not decrypt " + (config.data / kSeedFile).string()};
}

Bytes seal_seed(const notes::Seed& seed, std::string_view passphrase,
                const passphrase::Salt& salt) {
  return encode_versioned(kVersion,
                          passphrase::seal(passphrase, salt, as_bytes(notes::export_seed(seed))));
}

Result<> save_seed(const Config& config, const notes::Seed& seed) {
  const auto given = passphrase::read_to_seal(passphrase_of(config));
  PLEDGER_TRY(given);
  return seal_afresh(config, {seed, {}, *given});
}

Result<> seal_afresh(const Config& config, const OpenedSeed& opened) {
  const Bytes sealed =
      seal_seed(opened.seed, opened.passphrase, crypto::random<passphrase::Salt>());
  return write_file(config.data / kSeedFile, sealed, Access::owner_only);
}

Result<notes::Seed> load_seed(const Config& config) {
  return open_seed(config).map([](const OpenedSeed& opened) { return opened.seed; });
}

Result<Bytes> read_sealed_seed(const Config& config) {
  if (std::error_code error; !std::filesystem::exists(config.data / kSeedFile, error) && !error) {
    return fail("io", "cannot read " + (config.data / kSeedFile).string() +
                          ", which is missing. Restore a backup or, if this is a member of a "
                          "group, replace it with `pledger wallet group replace`");
  }
  return read_file(config.data / kSeedFile);
}

Result<OpenedSeed> open_seed(const Config& config) {
  const Result<Bytes> sealed = read_sealed_seed(config);
  PLEDGER_TRY(sealed);
  const passphrase::Source source = passphrase_of(config);
  const auto spellings = spellings_of(source);
  PLEDGER_TRY(spellings);
  Result<OpenedSeed> opened = unseal_seed(*sealed, *spellings);
  if (opened || opened.error().code != "wrong_passphrase") return opened;
  // A file that is no passphrase at all is told so. Only a file can have got this far unread.
  if (spellings->size() == 1) PLEDGER_TRY(passphrase::read(source));
  return fail(wrong_passphrase(config, source));
}

Result<> check_user_owns_wallet(const std::filesystem::path& config_file) {
  return config::load<Config>(config_file).and_then(check_user_owns);
}

Result<> check_user_owns(const Config& config) {
  struct stat seed{};
  if (::geteuid() != 0 || ::stat((config.data / kSeedFile).c_str(), &seed) != 0 ||
      seed.st_uid == 0) {
    return {};
  }
  const passwd* owner = ::getpwuid(seed.st_uid);
  const std::string name = owner != nullptr ? owner->pw_name : "#" + std::to_string(seed.st_uid);
  return fail("wrong_user", "this wallet belongs to the user " + name +
                                ", and could not read the files that root writes. Nothing "
                                "was changed: run the command again after `sudo -u " +
                                name + "`");
}

}  // namespace pledger::service
