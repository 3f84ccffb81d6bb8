#include "consortium/documents.h"

#include "base/overloaded.h"
#include "ledger/old_disks.h"

namespace pledger::consortium {
namespace {

Json list_of(const auto& items, const auto& convert) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(convert(item));
  return list;
}

Json members_json(const std::vector<Enrolment>& members) {
  return list_of(members, [](const Enrolment& member) { return to_document(member); });
}

Json validator_json(const ledger::ValidatorInfo& validator) {
  return {{"name", validator.name},
          {"operator", validator.operator_name},
          {"signer", hex_of(validator.signer)},
          {"envelope", hex_of(validator.envelope)},
          {"authority", validator.authority_pem}};
}

ledger::ValidatorInfo validator_in(Reader& in) {
  return {in.text("name"), in.text("operator"), in.hex<crypto::SignerKey>("signer"),
          in.hex<crypto::ExchangeKey>("envelope"), in.text("authority")};
}

Result<ledger::ValidatorInfo> read_validator(const Json& object) {
  return read_object(object, [](Reader& in) { return validator_in(in); });
}

Json joiner_json(const ledger::Joiner& joiner) {
  Json object = validator_json(joiner.info);
  object.update({{"peer_address", joiner.peer_address}, {"client_address", joiner.client_address}});
  return object;
}

Result<ledger::Joiner> read_joiner(const Json& object) {
  return read_object(object, [](Reader& in) {
    return ledger::Joiner{validator_in(in), in.text("peer_address"), in.text("client_address")};
  });
}

Result<std::string> read_name(const Json& item) {
  if (!item.is_string()) return fail("bad_document", "each must be a name");
  return item.get<std::string>();
}

Json measure_json(const Measure& measure) {
  const Overloaded fields{
      [](const Admit& admit) -> Json {
        return {{"action", "admit"}, {"members", members_json(admit.members)}};
      },
      [](const SetSuspended& set) -> Json {
        return {{"action", set.suspended ? "suspend" : "reinstate"}, {"member", set.member}};
      },
      [](const SetFrozen& set) -> Json { return {{"action", set.frozen ? "freeze" : "reopen"}}; },
      [](const Raise& raise) -> Json {
        return {{"action", "raise"},
                {"amount", to_string(raise.amount)},
                {"nonce", hex_of(raise.nonce)},
                {"banks", raise.takers},
                {"openings", list_of(raise.openings, [](const auto& one) {
                   return to_document(OpeningFile{one});
                 })}};
      },
      [](const Deploy& deploy) -> Json {
        return {{"action", "deploy"}, {"contract", deploy.relation}};
      },
      [](const ledger::ValidatorChange& change) -> Json {
        if (const auto bound = bound_in(change))
          return {{"action", "old-disks"}, {"old_disks", *bound}};
        return {{"action", "validators"},
                {"add", list_of(change.add, joiner_json)},
                {"remove", change.remove}};
      },
      [](const Lock& lock) -> Json { return {{"action", "lock"}, {"member", lock.member}}; },
      [](const NewKey& change) -> Json {
        Json object{{"action", "new-key"}, {"key", to_document(change)}};
        if (change.consent) object["consent"] = hex_of(*change.consent);
        return object;
      },
      [](const Retire& retire) -> Json {
        Json object{{"action", "retire"}, {"member", retire.bank}};
        if (retire.consent) object["consent"] = hex_of(*retire.consent);
        return object;
      },
      [](const NewSum&) -> Json { return {{"action", "new-sum"}}; },
      [](const NewFormat& next) -> Json {
        return {{"action", "new-format"}, {"ledger_format", static_cast<int>(next.format)}};
      },
      [](const EndPeriod& end) -> Json {
        Json object{{"action", "end-period"}};
        if (end.unix_time_ms > 0) object["time"] = format_time(end.unix_time_ms);
        return object;
      }};
  return std::visit(fields, measure);
}

Raise raise_in(Reader& in) {
  Raise raise{in.parsed("amount", notes::parse_amount)};
  if (in.has("nonce")) raise.nonce = in.hex<decltype(raise.nonce)>("nonce");
  if (in.has("banks")) raise.takers = in.items("banks", read_name);
  if (!in.has("openings")) return raise;
  for (OpeningFile& file : in.items("openings", read_opening)) {
    raise.openings.push_back(std::move(file.transaction));
  }
  return raise;
}

NewKey new_key_in(Reader& in) {
  NewKey change = in.value_of("key", read_new_key(in.object("key")));
  if (in.has("consent")) change.consent = in.hex<ledger::Transaction>("consent");
  return change;
}

Measure measure_in(Reader& in) {
  const std::string action = in.text("action");
  if (action == "admit") return Admit{in.items("members", read_enrolment)};
  if (action == "suspend" || action == "reinstate")
    return SetSuspended{in.text("member"), action == "suspend"};
  if (action == "freeze" || action == "reopen") return SetFrozen{action == "freeze"};
  if (action == "lock") return Lock{in.text("member")};
  if (action == "new-key") return new_key_in(in);
  if (action == "retire") {
    return Retire{in.text("member"),
                  in.has("consent") ? std::optional(in.hex<EqualLogs>("consent")) : std::nullopt};
  }
  if (action == "new-sum") return NewSum{};
  if (action == "new-format") {
    return NewFormat{static_cast<ledger::Format>(in.integer("ledger_format", UINT8_MAX))};
  }
  if (action == "raise") return raise_in(in);
  if (action == "deploy") return Deploy{in.text("contract")};
  if (action == "old-disks") return ledger::change_of_bound(in.integer("old_disks", UINT16_MAX));
  if (action == "validators") {
    ledger::ValidatorChange change;
    if (in.has("add")) change.add = in.items("add", read_joiner);
    if (in.has("remove")) change.remove = in.items("remove", read_name);
    return change;
  }
  if (action == "end-period") {
    return EndPeriod{in.has("time") ? in.parsed("time", parse_time) : 0};
  }
  return in.value_of<Measure>("action", fail("bad_document",
                                             "it is admit, suspend, reinstate, freeze, reopen, "
                                             "lock, new-key, retire, new-sum, new-format, "
                                             "raise, deploy, validators, old-disks or end-period"));
}

}  // namespace

Json to_document(const Enrolment& enrolment) {
  Json fields{{"name", enrolment.name},
              {"role", to_string(member_of(enrolment, 0).role)},
              {"address", hex_of(enrolment.keys.address)},
              {"exchange", hex_of(enrolment.keys.exchange)}};
  if (const std::optional<BankKeys>& bank = enrolment.bank) {
    fields.update({{"governor", hex_of(bank->governor)},
                   {"opener", hex_of(bank->opener)},
                   {"possession", hex_of(bank->possession)}});
  }
  return new_document("member", fields);
}

Result<Enrolment> read_enrolment(const Json& document) {
  return read_document(document, "member", [](Reader& in) {
    Enrolment enrolment{
        in.text("name"),
        {in.hex<notes::Address>("address"), in.hex<crypto::ExchangeKey>("exchange")}};
    if (in.parsed("role", notes::parse_role) == notes::Role::bank) {
      enrolment.bank = {in.hex<crypto::SignerKey>("governor"), in.hex<crypto::PointBytes>("opener"),
                        in.hex<EqualLogs>("possession")};
    }
    return enrolment;
  });
}

Json to_document(const Founding& founding) {
  const ledger::Charter& charter = founding.charter;
  Json document =
      new_document("founding", {{"name", charter.name},
                                {"nonce", hex_of(charter.nonce)},
                                {"drafted", format_time(charter.founded_unix_ms)},
                                {"verifiers", charter.verifiers},
                                {"validators", list_of(charter.validators, validator_json)},
                                {"capacity", to_string(founding.capacity)},
                                {"opening_interval_ms", founding.decryption_interval_ms},
                                {"members", members_json(founding.members)}});
  if (founding.old_disks) document["old_disks"] = *founding.old_disks;
  if (founding.format != ledger::Format::v2) document["ledger_format"] = founding.format;
  return document;
}

Result<Founding> read_founding(const Json& document) {
  return read_document(document, "founding", [](Reader& in) {
    return Founding{{.name = in.text("name"),
                     .nonce = in.hex<decltype(ledger::Charter::nonce)>("nonce"),
                     .validators = in.items("validators", read_validator),
                     .verifiers = static_cast<uint32_t>(in.integer("verifiers", UINT32_MAX)),
                     .founded_unix_ms = in.parsed("drafted", parse_time)},
                    in.parsed("capacity", notes::parse_amount),
                    in.integer("opening_interval_ms"),
                    in.items("members", read_enrolment),
                    in.has("old_disks")
                        ? std::optional<uint16_t>(in.integer("old_disks", UINT16_MAX))
                        : std::nullopt,
                    in.has("ledger_format")
                        ? static_cast<ledger::Format>(in.integer("ledger_format", UINT8_MAX))
                        : ledger::Format::v2};
  });
}

Json to_document(const NewKey& change) {
  return new_document("new-key", {{"member", to_document(change.member)},
                                  {"replaces", hex_of(change.replaces)},
                                  {"wrapped_key", hex_of(change.wrapped_key)}});
}

Json to_document(const OpeningFile& opening) {
  return new_document("opening", {{"transaction", hex_of(opening.transaction)}});
}

Result<OpeningFile> read_opening(const Json& document) {
  return read_document(document, "opening", [](Reader& in) {
    return OpeningFile{in.hex<ledger::Transaction>("transaction")};
  });
}

Json to_document(const Proposal& proposal) {
  Json fields = measure_json(proposal.measure);
  fields.update({{"ledger", hex_of(proposal.ledger)},
                 {"act", proposal.id},
                 {"version", proposal.version},
                 {"expires", format_time(proposal.expires_unix_ms)}});
  return new_document("proposal", fields);
}

Result<NewKey> read_new_key(const Json& document) {
  return read_document(document, "new-key", [](Reader& in) {
    return NewKey{in.value_of("member", read_enrolment(in.object("member"))),
                  in.hex<notes::Address>("replaces"), in.hex<Bytes>("wrapped_key")};
  });
}

Result<Proposal> read_proposal(const Json& document) {
  return read_document(document, "proposal", [](Reader& in) {
    return Proposal{in.hex<ledger::LedgerId>("ledger"), in.integer("act"), measure_in(in),
                    in.integer("version"), in.parsed("expires", parse_time)};
  });
}

Result<Measure> read_measure(const Json& object) {
  return read_object(object, [](Reader& in) { return measure_in(in); });
}

Json to_document(const Signature& signature) {
  return new_document("signature", {{"bank", signature.bank},
                                    {"governor", hex_of(signature.endorsement.governor)},
                                    {"signature", hex_of(signature.endorsement.signature)}});
}

Result<Signature> read_signature(const Json& document) {
  return read_document(document, "signature", [](Reader& in) {
    return Signature{
        in.text("bank"),
        {in.hex<crypto::SignerKey>("governor"), in.hex<crypto::Signature>("signature")}};
  });
}

Json to_document(const Share& share) {
  return new_document("share", {{"seal", share.seal},
                                {"sum", share.sum},
                                {"bank", share.bank},
                                {"share", hex_of(share.point)},
                                {"proof", hex_of(share.proof)}});
}

Result<Share> read_share(const Json& document) {
  return read_document(document, "share", [](Reader& in) {
    return Share{in.integer("seal"), in.text("bank"), in.hex<crypto::PointBytes>("share"),
                 in.hex<EqualLogs>("proof"), in.has("sum") ? in.integer("sum") : 0};
  });
}

}  // namespace pledger::consortium
