// Which of a replica's jobs takes each kind of message.
#include "base/overloaded.h"
#include "validator/replica.h"

namespace pledger::validator {

void Replica::receive(ValidatorId from, Message message) {
  std::visit(
      Overloaded{
          [&](CheckRequest& request) {
            if (!commits_.bad_proofs.is_proven())
              batches_.cosigning.receive(from, std::move(request));
          },
          [&](CheckReply& reply) { batches_.signing.receive(from, std::move(reply)); },
          [&](const CheckDeclined& declined) { batches_.signing.receive(from, declined); },
          [&](const Ping& ping) {
            const std::optional<BadProofFound> finding = commits_.bad_proofs.finding();
            context_.send(from, finding ? Message(*finding) : Pong{ping.serial});
            context_.send(from, context_.distances.report());
          },
          [&](const Pong& pong) {
            context_.distances.receive(from, pong);
            commits_.all_clear.heard(from);
          },
          [&](DistanceReport& report) { context_.distances.receive(from, std::move(report)); },
          // Even while it wants none for itself, since the origin counts on it to pass this on.
          [&](SignedBody& body) { batches_.courier.receive(from, std::move(body)); },
          [&](Parcel& parcel) { batches_.spreader.receive(from, std::move(parcel)); },
          [&](const BodyWasLate& late) { batches_.spreader.receive(from, late); },
          [&](const Proposal& proposal) { commits_.proposer.receive(from, proposal); },
          [&](const SealsWanted& wanted) { repairs_.receive(from, wanted); },
          [&](SealCopies& copies) { repairs_.receive(from, std::move(copies)); },
          [&](const CatchingUp& news) { repairs_.catch_up().receive(from, news); },
          [&](const SealSigned& signature) { commits_.certifier.receive(from, signature); },
          [&](const CertificateWanted& wanted) { commits_.certifier.receive(from, wanted); },
          [&](ledger::Certificate& one) { commits_.certifier.receive(from, std::move(one)); },
          [&](const ChainCopy& copy) { repairs_.catch_up().receive(from, copy); },
          [&](const BadProofFound& found) { commits_.bad_proofs.receive(from, found); },
          [&](const EmptySealWanted& wanted) { commits_.sealing.receive(wanted); },
          [&](const HoldingWanted& wanted) { old_seals_.receive(from, wanted); },
          [&](const HoldingReport& report) { old_seals_.receive(from, report); },
          [&](SegmentCopies& copies) { old_seals_.receive(std::move(copies)); },
          [&](ShardsLacking& report) { old_seals_.receive(from, std::move(report)); },
          [&](const ContentWanted& wanted) { old_seals_.receive(from, wanted); },
          [&](ContentCopy& copy) { old_seals_.receive(from, std::move(copy)); },
          [&](BlocksCopy& copy) { old_seals_.receive(from, std::move(copy)); },
          [&](const SnapshotWanted& wanted) { repairs_.snapshot_server().serve(from, wanted); },
          [&](const SpentWanted& wanted) { repairs_.snapshot_server().serve(from, wanted); },
          [&](const SpentSumWanted& wanted) { repairs_.snapshot_server().serve(from, wanted); },
          [&](const ChangeReport& report) { reconfiguration_.receive(from, report); },
          [&](const FormatReport& report) { commits_.format_switch.receive(from, report); },
          // The voter takes these, and no peer sends them in fragments.
          [](const order::Message&) {},
          [](const BodyCopy&) {},
          [](const BodiesWanted&) {},
          [](const AcksWanted&) {},
          [](const ClockReport&) {},
          [](const SignedClocks&) {},
          [](const order::LinkReport&) {},
          [](const SetNews&) {},  // The node has taken it.
          // The supervisor answers the first three, and the rest come too late for its snapshot.
          [](const ChainWanted&) {},
          [](const BlocksWanted&) {},
          [](const SegmentsWanted&) {},
          [](const SnapshotCopy&) {},
          [](const SpentCopy&) {},
          [](const SpentSum&) {},
          [&](const Fragment& fragment) {
            if (auto whole = repairs_.join(from, fragment)) receive(from, std::move(*whole));
          },
          [&](const Mark& mark) { commits_.cross_check.receive(from, mark); },
          [&](const MarkWanted& wanted) { commits_.cross_check.receive(from, wanted); },
      },
      message);
}

}  // namespace pledger::validator
