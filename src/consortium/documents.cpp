#include "consortium/documents.h"

#include "base/overloaded.h"
#include "consortium/times.h"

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

Result<ledger::ValidatorInfo> read_validator(const Json& object) {
  return ledger::ValidatorInfo{text_in(object, "name"), text_in(object, "operator"),
                               hex_in<crypto::SignerKey>(object, "signer"),
                               hex_in<crypto::ExchangeKey>(object, "envelope"),
                               text_in(object, "authority")};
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
      [](const EndPeriod& end) -> Json {
        Json object{{"action", "end-period"}};
        if (end.unix_time_ms > 0) object["time"] = format_time(end.unix_time_ms);
        return object;
      }};
  return std::visit(fields, measure);
}

Raise raise_in(const Json& object) {
  Raise raise{amount_in(object, "amount")};
  if (object.contains("nonce")) raise.nonce = hex_in<decltype(raise.nonce)>(object, "nonce");
  if (object.contains("banks")) raise.takers = items_in(object, "banks", read_name);
  if (!object.contains("openings")) return raise;
  for (OpeningFile& file : items_in(object, "openings", read_opening)) {
    raise.openings.push_back(std::move(file.transaction));
  }
  return raise;
}

Measure measure_in(const Json& object) {
  const std::string action = text_in(object, "action");
  if (action == "admit") return Admit{items_in(object, "members", read_enrolment)};
  if (action == "suspend" || action == "reinstate")
    return SetSuspended{text_in(object, "member"), action == "suspend"};
  if (action == "freeze" || action == "reopen") return SetFrozen{action == "freeze"};
  if (action == "raise") return raise_in(object);
  if (action == "deploy") return Deploy{text_in(object, "contract")};
  if (action == "end-period") {
    return EndPeriod{object.contains("time") ? value_in("time", parse_time(text_in(object, "time")))
                                             : 0};
  }
  reject_field("action",
               "it is admit, suspend, reinstate, freeze, reopen, raise, deploy or end-period");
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
  return read_document(document, "member", [&] {
    Enrolment enrolment{text_in(document, "name"),
                        {hex_in<notes::Address>(document, "address"),
                         hex_in<crypto::ExchangeKey>(document, "exchange")}};
    if (value_in("role", notes::parse_role(text_in(document, "role"))) == notes::Role::bank) {
      enrolment.bank = {hex_in<crypto::SignerKey>(document, "governor"),
                        hex_in<crypto::PointBytes>(document, "opener"),
                        hex_in<EqualLogs>(document, "possession")};
    }
    return enrolment;
  });
}

Json to_document(const Founding& founding) {
  const ledger::Charter& charter = founding.charter;
  return new_document("founding", {{"name", charter.name},
                                   {"nonce", hex_of(charter.nonce)},
                                   {"drafted", format_time(charter.founded_unix_ms)},
                                   {"verifiers", charter.verifiers},
                                   {"validators", list_of(charter.validators, validator_json)},
                                   {"capacity", to_string(founding.capacity)},
                                   {"opening_interval_ms", founding.opening_interval_ms},
                                   {"members", members_json(founding.members)}});
}

Result<Founding> read_founding(const Json& document) {
  return read_document(document, "founding", [&] {
    return Founding{
        {.name = text_in(document, "name"),
         .nonce = hex_in<decltype(ledger::Charter::nonce)>(document, "nonce"),
         .validators = items_in(document, "validators", read_validator),
         .verifiers = static_cast<uint32_t>(number_in(document, "verifiers", UINT32_MAX)),
         .founded_unix_ms = value_in("drafted", parse_time(text_in(document, "drafted")))},
        amount_in(document, "capacity"),
        number_in(document, "opening_interval_ms"),
        items_in(document, "members", read_enrolment)};
  });
}

Json to_document(const OpeningFile& opening) {
  return new_document("opening", {{"transaction", hex_of(opening.transaction)}});
}

Result<OpeningFile> read_opening(const Json& document) {
  return read_document(document, "opening", [&] {
    return OpeningFile{hex_in<ledger::Transaction>(document, "transaction")};
  });
}

Json to_document(const Proposal& proposal) {
  Json fields = measure_json(proposal.measure);
  fields.update({{"ledger", hex_of(proposal.ledger)}, {"act", proposal.sequence}});
  return new_document("proposal", fields);
}

Result<Proposal> read_proposal(const Json& document) {
  return read_document(document, "proposal", [&] {
    return Proposal{hex_in<ledger::LedgerId>(document, "ledger"), number_in(document, "act"),
                    measure_in(document)};
  });
}

Result<Measure> read_measure(const Json& object) {
  return read_object([&] { return measure_in(object); });
}

Json to_document(const Signature& signature) {
  return new_document("signature", {{"bank", signature.bank},
                                    {"governor", hex_of(signature.endorsement.governor)},
                                    {"signature", hex_of(signature.endorsement.signature)}});
}

Result<Signature> read_signature(const Json& document) {
  return read_document(document, "signature", [&] {
    return Signature{text_in(document, "bank"),
                     {hex_in<crypto::SignerKey>(document, "governor"),
                      hex_in<crypto::Signature>(document, "signature")}};
  });
}

Json to_document(const Share& share) {
  return new_document("share", {{"seal", share.seal},
                                {"bank", share.bank},
                                {"share", hex_of(share.point)},
                                {"proof", hex_of(share.proof)}});
}

Result<Share> read_share(const Json& document) {
  return read_document(document, "share", [&] {
    return Share{number_in(document, "seal"), text_in(document, "bank"),
                 hex_in<crypto::PointBytes>(document, "share"),
                 hex_in<EqualLogs>(document, "proof")};
  });
}

}  // namespace pledger::consortium
