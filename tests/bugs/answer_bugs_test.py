"""Cases of bugs in the answers to a wallet's requests."""

import time
import unittest

from bug_case import main, staged
from promises.program import PLEDGER
from stage import BANK, BANKS_WALLET, FIRM, FIRMS_WALLET, RELAY, Party, Stage, day, need

NGINX = """daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
  uwsgi_temp_path .; scgi_temp_path .; ssl_protocols TLSv1.3;
  server { listen %(front)s ssl; ssl_certificate %(pem)s; ssl_certificate_key %(pem)s;
    location / { proxy_pass https://%(wallet)s; proxy_ssl_protocols TLSv1.3;
      proxy_http_version 1.1; proxy_read_timeout 10m; } } }"""


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_7_a_later_draw_does_not_take_an_earlier_ones_room(self, stage: Stage) -> None:
        stage.configure(FIRMS_WALLET, proving_ms=1000)
        gate = stage.gate_before(FIRMS_WALLET)
        stage.start_all()
        firm, copy = stage.firm, stage.start_firms_copy()
        firm.commit("draw", "ALL", "1000000")
        outcomes = []
        for turn in range(8):
            for half in "AB":
                stage.bank.commit("grant", f"G-{turn}{half}", "1000", FIRM)
            need(lambda: all(each("showBalances")["available"] == "2000.00"
                             for each in (firm, copy)), "the grants")
            refs = f"EARLIER-{turn}", f"LATER-{turn}"
            for ref in refs:
                firm.enter("draw", ref, "1000", wait=0)
                time.sleep(0.3)
            with gate.shut():  # While both are being proved.
                copy.enter("draw", f"ELSEWHERE-{turn}", "1000")  # It may come too late for both.
                time.sleep(2)
            outcomes.append([firm.enter("draw", ref, "1000")["status"] for ref in refs])
            if outcomes[-1] != ["committed", "refused"]:
                break
        self.assertNotIn(["refused", "committed"], outcomes)

    @staged()
    def test_ANSWER_9_draws_and_payments_that_share_references_share_transactions(
            self, stage: Stage) -> None:
        stage.start_all()
        firm, invoices = stage.firm, 20
        answers = firm("enterRequests", {"requests": [
            {"ref": f"INV-{number}", "amount": "10"} | half for number in range(invoices)
            for half in ({"operation": "draw"}, {"operation": "pay", "counterparty": BANK})]},
            wait=60)
        need(lambda: not firm("listPending")["requests"], f"the outcomes of {answers}")
        firm.catch_up()
        entries = firm("showHistory", operation="pay")["entries"]
        self.assertEqual(len(entries), invoices)
        self.assertLess(len({entry["receipt"]["position"] for entry in entries}), invoices / 2)

    @staged()
    def test_ANSWER_11_a_locked_wallet_answers_the_repeat_of_a_commit(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        firm.commit("draw", "INV-7", "1250")
        firm.command("member", "lock")
        firm.await_readiness("locked")
        again = firm.refusal("enterRequest",
                             {"operation": "draw", "ref": "INV-7", "amount": "1250"})
        self.assertIsNone(again["code"])
        new = firm.refusal("enterRequest", {"operation": "draw", "ref": "INV-8", "amount": "1"})
        self.assertEqual(new["code"], "locked")

    @staged()
    def test_ANSWER_11_accept_succeeds_just_when_it_says_to_wire(self, stage: Stage) -> None:
        stage.start_all()
        payment, paid_out = stage.firm.ask_for("INV-7", "900"), day(-1)
        stage.bank.accept(payment, value_date=paid_out)
        for date, code in ("", 0), (f"--value-date {paid_out}", 0), (f"--value-date {day(-5)}", 1):
            done = stage.bank.attempt("wallet", "accept", payment, *date.split())
            self.assertEqual((done.returncode, "so you wire" in done.stdout), (code, code == 0))

    @staged()
    def test_ANSWER_13_a_command_behind_nginx_outlasts_a_restart(self, stage: Stage) -> None:
        stage.start_all()
        bank, front = stage.bank, stage.new_address()
        config = stage.write(NGINX % {"front": front, "wallet": bank.address,
                                      "pem": bank.login_file.with_name("server.pem")})
        stage.spawn("/usr/sbin/nginx", "-p", config.parent, "-e", "nginx.log", "-c", config)
        login = bank.login_file.with_name("front.toml")
        login.write_text(bank.login_file.read_text().replace(bank.address, front))
        Party(login).await_readiness("ready")
        payment = stage.firm.ask_for("INV-7", "10000")
        need(lambda: bank("showPayment", id=payment), "the payment")
        stage.stop(RELAY)  # So the acceptance is still pending at the restart.
        command = stage.spawn(PLEDGER, "wallet", "accept", payment, "--login", login)
        need(lambda: bank("showRequest", operation="accept", ref=payment), "the entry")
        stage.stop(BANKS_WALLET)
        stage.start_all()
        said = command.communicate()[0]
        self.assertEqual(bank.outcome("accept", payment)["status"], "committed")
        self.assertEqual(command.returncode, 0, said)

    @staged(banks=2)
    def test_ANSWER_14_a_respelt_invoice_is_neither_sold_nor_pledged_twice(
            self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        for contract in ("auction/1", "pledge/2"):
            stage.enact("deploy", contract)
        need(lambda: "pledge/2" in firm("showGovernance")["contracts"], "the contracts")
        lot = {"face_value": "80000", "max_bids": 5}
        firm("sell", lot | {"invoice": "INV-9"}, wait=60)
        sale = firm.refusal("sell", lot | {"invoice": "INV 9"})
        firm.commit("pledge", "INV-7", "80000", BANK)
        pledge = firm.refusal("enterRequest", {"operation": "pledge", "ref": "INV - 7",
                                               "amount": "70000", "counterparty": "bank-02"})
        self.assertEqual((sale["code"], pledge["code"]), ("lookalike", "lookalike"))
        self.assertIn("sells INV 9", firm.command("auction", "sell", "INV 9", "80000",
                                                  "--max-bids", "5", "--different"))
        self.assertEqual(firm("sell", lot | {"invoice": "INV 9"})["invoice"], "INV 9")


if __name__ == "__main__":
    main()
