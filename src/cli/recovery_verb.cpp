// `pledger recovery`: starting a new epoch, when the validators can no longer commit.
#include <fmt/format.h>

#include "chain/feed.h"
#include "cli/member_files.h"
#include "cli/options.h"
#include "cli/output_files.h"
#include "consortium/documents.h"
#include "proof/mock.h"
#include "service/cli/document_files.h"
#include "status/config.h"
#include "validator/server/keys.h"
#include "validator/server/recovery.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using validator::RecoveryAct;

struct RecoveryOptions {
  fs::path act;
  fs::path charter = "/etc/pledger/charter";
  fs::path status = "/etc/pledger/status.toml";
  validator::Inquiry inquiry;
  std::vector<std::tuple<std::string, std::string, std::string>> add;
  Paths shown;
  std::vector<net::Address> relays;
  fs::path relay_certificate;
  bool accepts_loss = false;
  fs::path keys;
  fs::path out;
  Paths signatures;
};

// An act that has passed check_draft.
struct ReviewedAct {
  RecoveryAct act;
  ledger::SharedSet before;

  ledger::UpdateHash hash() const { return act.hash(before->ledger()); }
  ledger::UpdateHash hash_of_link() const {
    return hash_of(before->ledger(), act.link().update, act.terms());
  }
};

constexpr const char* kRecoverySignatureKind = "recovery-signature";

struct RecoverySignature {
  ledger::Endorsement of_link;
  crypto::Signature of_act;

  nlohmann::json to_document() const {
    using consortium::hex_of;
    return consortium::new_document(kRecoverySignatureKind, {{"governor", hex_of(of_link.governor)},
                                                             {"link", hex_of(of_link.signature)},
                                                             {"act", hex_of(of_act)}});
  }

  static Result<RecoverySignature> read(const nlohmann::json& document) {
    return consortium::read_document(document, kRecoverySignatureKind, [](consortium::Reader& in) {
      return RecoverySignature{
          {in.hex<crypto::SignerKey>("governor"), in.hex<crypto::Signature>("link")},
          in.hex<crypto::Signature>("act")};
    });
  }
};

Result<ReviewedAct> review_recovery(const Result<RecoveryAct>& act, const fs::path& charter_file) {
  PLEDGER_TRY(act);
  const auto charter = read_file(charter_file).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  const auto before = check_draft(*charter, *act, proof::MockVerifier());
  PLEDGER_TRY(before);
  ReviewedAct reviewed{*act, *before};
  fmt::print("{}", describe(*act, **before));
  for (const auto& [info, peer_address, client_address] : act->link().update.admitted) {
    fmt::print("{} is new, at {} and {}, with the fingerprint {}.\n", info.name, peer_address,
               client_address, consortium::fingerprint_of(info));
  }
  fmt::print("The act's hash is {}\n", to_hex(reviewed.hash()));
  return reviewed;
}

Result<RecoveryAct> read_recovery(const fs::path& file) {
  return read_file(file).and_then(validator::decode_recovery_act);
}

// Seals and certificates prove themselves, so it does not matter who answers.
Result<net::Tls> tls_for_relays(const fs::path& identity) {
  return net::read_identity(identity).and_then([](const net::Identity& own) {
    return net::Tls::make({.identity = own, .any_host = true, .admits_strangers = true});
  });
}

Result<ledger::Certificate> certificate_of_wallet(const fs::path& file) {
  return read_json(file)
      .and_then([](const nlohmann::json& shown) {
        return consortium::read_object(shown, [](consortium::Reader& in) {
          return from_hex(in.text("certificate")).value_or(Bytes{});
        });
      })
      .and_then(ledger::decode_certificate);
}

Result<validator::Inquiry> inquiry_of(const RecoveryOptions& options) {
  validator::Inquiry inquiry = options.inquiry;
  for (const fs::path& file : options.shown) {
    const auto certificate = certificate_of_wallet(file);
    if (!certificate)
      return fail(certificate.error().code, file.string() + ": " + certificate.error().message);
    inquiry.shown.push_back(*certificate);
  }
  for (const net::Address& relay : options.relays) {
    const auto tls = tls_for_relays(options.relay_certificate);
    PLEDGER_TRY(tls);
    inquiry.relays.push_back(chain::open_feed(relay, *tls));
  }
  for (const auto& [file, peer_address, client_address] : options.add) {
    const auto info = validator::read_public_file(file);
    PLEDGER_TRY(info);
    inquiry.added.push_back({*info, peer_address, client_address});
  }
  return inquiry;
}

Result<> draft_act(const RecoveryOptions& options, const fs::path& config_file) {
  const auto config = config::load<validator::Config>(config_file);
  PLEDGER_TRY(config);
  const auto status = config::load<status::Config>(options.status);
  PLEDGER_TRY(status);
  const auto inquiry = inquiry_of(options);
  PLEDGER_TRY(inquiry);
  const auto reviewed =
      review_recovery(draft_recovery(*config, status->validators, *inquiry), status->charter);
  PLEDGER_TRY(reviewed);
  if (reviewed->act.findings.loses_anything() && !options.accepts_loss) {
    return fail("loss_not_accepted",
                "nothing was written. Start any validator that holds what would be lost, and draft "
                "the act there. If there is none, add --accept-loss");
  }
  PLEDGER_TRY(write_file(options.act, encode_recovery_act(reviewed->act)));
  fmt::print("Send {} to the banks, and tell them its hash by another channel.\n",
             options.act.string());
  return {};
}

// Two acts for one epoch would start two ledgers that nobody could choose between.
Result<> hold_to_one_act(const fs::path& keys, const ReviewedAct& reviewed) {
  const ledger::Epoch epoch = reviewed.act.terms().epoch;
  const fs::path record =
      keys / fmt::format("recovery-{}-{}", to_hex(reviewed.before->ledger()), epoch);
  const std::string line = "pledger-own-recovery/1 " + to_hex(reviewed.hash_of_link()) + "\n";
  if (const Result<Bytes> earlier = read_file(record); earlier && as_text(*earlier) != line) {
    return fail("conflict", fmt::format("this bank has signed another act for epoch {}; to replace "
                                        "that one, draft this with --epoch {}",
                                        epoch, epoch + 1));
  }
  return write_file(record, as_bytes(line), Access::owner_only);
}

Result<> sign_recovery(const RecoveryOptions& options) {
  const auto seed = read_seed(options.keys / kSeedFile);
  PLEDGER_TRY(seed);
  const auto reviewed = review_recovery(read_recovery(options.act), options.charter);
  PLEDGER_TRY(reviewed);
  const crypto::Signer bank = consortium::governor_of(notes::spending_key(*seed));
  if (std::ranges::count(reviewed->act.terms().governors, bank.key()) == 0) {
    return fail("not_allowed", "these keys are not those of a bank that has a vote");
  }
  PLEDGER_TRY(hold_to_one_act(options.keys, *reviewed));
  const RecoverySignature signature{{bank.key(), bank.sign(reviewed->hash_of_link())},
                                    bank.sign(reviewed->hash())};
  PLEDGER_TRY(write_json(options.out, signature.to_document()));
  fmt::print("Signed. Send {} to the drafter.\n", options.out.string());
  return {};
}

// The signatures go into a seal, so every validator must get the same ones.
Result<> enact_recovery(const RecoveryOptions& options) {
  auto reviewed = review_recovery(read_recovery(options.act), options.charter);
  PLEDGER_TRY(reviewed);
  std::vector<ledger::Endorsement>& all = reviewed->act.updates.back().recovery->endorsements;
  if (!all.empty() || !reviewed->act.signatures.empty())
    return fail("conflict", "this act has its signatures already; send it on as it is");
  Result<> all_sound;  // It matters only if the sound ones are too few.
  for (const fs::path& file : options.signatures) {
    const auto signature = read_json(file).and_then(RecoverySignature::read);
    PLEDGER_TRY(signature);
    const ledger::Endorsement& one = signature->of_link;
    if (!crypto::is_signed_by(one.governor, reviewed->hash_of_link(), one.signature) ||
        !crypto::is_signed_by(one.governor, reviewed->hash(), signature->of_act)) {
      all_sound = fail("bad_signature", file.string() + " is forged, or is for another act");
      continue;
    }
    if (std::ranges::count(all, one.governor, &ledger::Endorsement::governor) > 0) continue;
    all.push_back(one);
    reviewed->act.signatures.push_back(signature->of_act);
  }
  const auto applied = ledger::ValidatorSet(*reviewed->before).apply(reviewed->act.link());
  if (!applied) PLEDGER_TRY(all_sound);
  PLEDGER_TRY(applied);
  PLEDGER_TRY(write_file(options.act, encode_recovery_act(reviewed->act)));
  fmt::print("Enacted. Send {} to every validator's operator.\n", options.act.string());
  return {};
}

Result<> install_at_validator(const RecoveryOptions& options, const fs::path& config_file) {
  const auto config = config::load<validator::Config>(config_file);
  const auto act = read_recovery(options.act);
  PLEDGER_TRY(config);
  PLEDGER_TRY(act);
  return install_recovery(*config, *act, options.accepts_loss).map([&](bool has_ledger) {
    fmt::print("This validator is in epoch {}. Start it{}.\n", act->terms().epoch,
               has_ledger ? "" : ", and it fetches the ledger from the others");
  });
}

void add_recovery_draft(CLI::App& parent, const std::shared_ptr<RecoveryOptions>& options) {
  CLI::App& verb = add_configured(
      parent, "draft", "At a stopped validator, draft the act from what the others can show",
      [options](const fs::path& file) { return draft_act(*options, file); });
  verb.footer("The validators that answer become those of the new epoch.");
  verb.add_option("--out", options->act, "The act to write")->type_name(kActOutput)->required();
  verb.add_option("--status", options->status, "Names the validators")->capture_default_str();
  verb.add_option("--shown", options->shown, "What wallets printed for `wallet recovery --json`");
  add_addresses(verb, "--relays", options->relays, "Relays to ask for their newest seals")
      ->needs(verb.add_option("--certificate", options->relay_certificate,
                              "A member.pem that those relays admit"));
  verb.add_option("--without", options->inquiry.without,
                  "Validators to remove though they answer, or archives to take no seals from");
  verb.add_option("--returning", options->inquiry.returning,
                  "Validators that do not answer, and are to vote again once they are back");
  verb.add_option("--add", options->add,
                  "A new validator's validator.json, and HOST:PORT for peers and for HTTPS");
  verb.add_option("--epoch", options->inquiry.epoch, "By default the next")
      ->check(CLI::Range(1, 10'000));
  verb.add_flag("--accept-loss", options->accepts_loss,
                "Write it though it loses requests or history, or no log is left");
}

}  // namespace

void add_recovery_verb(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("recovery", "Start a new epoch when the validators can no longer commit")
           ->require_subcommand(1);
  const auto options = std::make_shared<RecoveryOptions>();
  const auto add_step = [&](const char* name, const char* help,
                            Result<> (*step)(const RecoveryOptions&)) -> CLI::App& {
    CLI::App& verb = *parent.add_subcommand(name, help);
    verb.add_option("act", options->act, "The act")->required();
    verb.add_option("--charter", options->charter, "The ledger's charter")->capture_default_str();
    on_run(verb, [options, step] { return step(*options); });
    return verb;
  };
  add_recovery_draft(parent, options);
  add_step(
      "review", "Check an act, and say what it keeps and may lose",
      [](const RecoveryOptions& given) {
        return review_recovery(read_recovery(given.act), given.charter).map([](const auto&) {});
      });
  CLI::App& sign = add_step("sign", "As a bank, sign an act. It needs no wallet", sign_recovery);
  sign.add_option("--keys", options->keys, "The folder that `pledger member keys` made")
      ->required();
  sign.add_option("--out", options->out, "The signature to write")->required();
  add_step("enact", "Put the banks' signatures into the act", enact_recovery)
      .add_option("signatures", options->signatures, "Those of a majority of the banks")
      ->required();
  CLI::App& install = add_configured(
      parent, "install", "Move a stopped validator to the act's epoch",
      [options](const fs::path& file) { return install_at_validator(*options, file); });
  install.add_option("act", options->act, "The act, with its signatures")->required();
  install.add_flag(
      "--accept-loss", options->accepts_loss,
      "Once the new epoch has begun, set aside certified seals that the drafter never saw");
}

}  // namespace pledger::cli
