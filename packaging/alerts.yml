# Prometheus rules for pledger. They need the job names of prometheus.yml, beside this file.
# A `page` needs somebody now, and a `ticket` within a working day.
groups:
  - name: pledger-processes
    rules:
      # A dead process has no metrics, so only Prometheus's own `up` can show it.
      - alert: PledgerDown
        expr: up{job=~"pledger-.+"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics."
          remedy: >-
            Start it. A wallet that runs may lack its group's leader, or refuse the token, as it
            does after a restore.
      # No job has the right name, or one has a wrong name, or one has gone within the last day.
      - alert: PledgerUnwatched
        expr: >-
          absent(up{job=~"pledger-(validator|relay|wallet|host|archive)"})
          or (group by (job) (up{job!~"pledger-(validator|relay|wallet|host|archive)"}) and on (job)
              last_over_time({__name__=~"pledger_(validator|relay|wallet|host|archive)_release_info"}[1d]))
          or (group by (job) (last_over_time(up{job=~"pledger-(validator|relay|wallet|host|archive)"}[1d]))
              unless on (job) up)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A job is missing or has a wrong name, so its alerts cannot fire. {{ $labels.job }}"
          remedy: Name the jobs as prometheus.yml does, such as pledger-validator.
      - alert: PledgerCertificateExpiring
        expr: >-
          {__name__=~"pledger_(validator|relay|wallet|host)_certificate_expiry_seconds"}
          - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: >-
            The {{ $labels.certificate }} certificate of {{ $labels.instance }} has under 30 days left.
          remedy: Renew it as the runbook says.

  - name: pledger-validators
    rules:
      # It counts `up`, which remains when every validator is dead.
      - alert: PledgerCannotCommit
        expr: >-
          count(up{job="pledger-validator"})
          unless on () ((pledger_validator_leading == 1 or pledger_validator_ready == 1)
            and pledger_validator_disk_free_bytes >= pledger_validator_disk_reserve_bytes)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No validator that is scraped has both a leader and room on its disk.
          remedy: Run `pledger status`, which shows full disks and names the validators that the others wait for.
      # One validator may be wrong or lie, so most of those that are scraped must say it.
      - alert: PledgerNeedsRecovery
        expr: avg(pledger_validator_needs_recovery) > 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Most validators run, but they cannot resume by themselves.
          remedy: >-
            Start those that `pledger status` waits for. If they cannot come back, or it waits for
            none, run `pledger recovery draft`, as in the runbook's "Recovering the ledger".
      - alert: PledgerValidatorDiverged
        expr: pledger_validator_diverged == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has halted, since a certificate contradicts its seals."
          remedy: Keep its disk, and follow the runbook's "Two histories".
      # Under a quarter of the failures that a whole cluster survives. Only the leader knows it.
      - alert: PledgerLittleMargin
        expr: >-
          pledger_validator_may_fail < floor((pledger_validator_voters - 1) / 2) / 4
          and pledger_validator_leading == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} more validators may fail."
          remedy: Bring back those that `pledger status` shows as down, and restart no others.
      - alert: PledgerValidatorNotReady
        expr: pledger_validator_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is cut off, catching up, or rebuilding its shards."
          remedy: Run `pledger status`.
      - alert: PledgerValidatorBusy
        expr: >-
          sum without (answer) (rate(pledger_validator_answers_total{answer="busy"}[2m]))
          / sum without (answer) (rate(pledger_validator_answers_total[2m])) > 0.2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} turns away over a fifth of its calls."
          remedy: Look for a full disk, a flood, or a machine that is slower than its peers.
      # A forecast from less than a day would take a busy hour for the rule.
      # A validator that has halted no longer measures its disk.
      - alert: PledgerValidatorDiskFilling
        expr: >-
          (pledger_validator_disk_free_bytes < 4 * pledger_validator_disk_reserve_bytes
           or (predict_linear(pledger_validator_disk_free_bytes[1d], 7 * 86400) < 0
               and pledger_validator_disk_free_bytes offset 1d))
          unless pledger_validator_diverged == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a week."
          remedy: Enlarge it.
      - alert: PledgerValidatorClockWrong
        expr: pledger_validator_clock_error_seconds != 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the majority's."
          remedy: Set it, and check the machine's time service.
      - alert: PledgerValidatorClocksWrong
        expr: count(pledger_validator_clock_error_seconds != 0) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Several validators' clocks are wrong, and may move the ledger's date for good.
          remedy: Check their time servers, and set the clocks within the hour. Restart none first.

  - name: pledger-relays
    rules:
      - alert: PledgerRelayCutOff
        expr: 2 * pledger_relay_ready_validators <= pledger_relay_validators
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches no majority of working validators."
          remedy: If the cluster can commit, run `pledger relay run --check` on that machine.

  - name: pledger-archives
    rules:
      # It has no `for`, since the metric is already a length of time.
      - alert: PledgerArchiveBehind
        expr: pledger_archive_lag_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} lacks the newest seals, or hears from no validator."
          remedy: Its log says whether its storage or the validators are out of reach.
      - alert: PledgerArchiveUnsound
        expr: pledger_archive_refuses_history > 0 or pledger_archive_seals_lost > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} refuses a certified seal, or has lost seals that it cannot fetch.
          remedy: Read its log, and see "Watching it" in the manual's page on the archive.

  - name: pledger-wallets
    rules:
      # It has no `for`, since the metric is already a length of time.
      - alert: PledgerClerksWaiting
        expr: max_over_time(pledger_wallet_oldest_request_seconds[1m]) > 15
        labels: {severity: page}
        annotations:
          summary: "A clerk of {{ $labels.instance }} has waited over 15 s for an answer."
          remedy: >-
            If `longest_call_seconds` is high, the ledger is slow or out of reach. Otherwise the
            wallet needs more cores, or shares them, which lowers `proof_slots`.
      - alert: PledgerWalletNotReady
        expr: pledger_wallet_ready == 0 or pledger_host_ready == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The clerks of {{ $labels.instance }} get no answers."
          remedy: Its /readyz and its log say why.
      - alert: PledgerGroupHasNoMargin
        expr: '{__name__=~"pledger_(wallet|host)_group_may_fail"} == 0'
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The group of {{ $labels.instance }} stops if one more member fails."
          remedy: Start or replace the member that is down.
      # Every member of a group shows its leader's age.
      - alert: PledgerBackupOld
        expr: >-
          (pledger_wallet_backup_age_seconds > 1800 unless pledger_wallet_group_leads == 0)
          or pledger_host_backup_lag_seconds > 1800 or pledger_host_backup_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no recent backup."
          remedy: Set `backup_folder`, or read in the log why backups fail.
      - alert: PledgerAccessUnrecorded
        expr: pledger_wallet_access_recorded == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The ledger lacks the mark of a change of clerks or policy at {{ $labels.instance }}."
          remedy: >-
            Let the wallet reach the ledger. If its machine is put back from an image first, the
            change is undone unnoticed, so run `wallet reset-admin --restored` before it starts.
      - alert: PledgerPaymentUndecided
        expr: pledger_wallet_oldest_payment_seconds > 86400
        labels: {severity: ticket}
        annotations:
          summary: "A payment at {{ $labels.instance }} has awaited its bank for over a day."
          remedy: Have the bank's clerks accept or return it.

  - name: pledger-hosts
    rules:
      - alert: PledgerHostedWalletFailing
        expr: pledger_host_members_failing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A wallet at {{ $labels.instance }} does not open, or has a fault."
          remedy: "`pledger host members` names it, and the log says why."
      - alert: PledgerHostTooSmall
        expr: >-
          pledger_host_wallets_awaiting_prover > 5 * pledger_host_provers
          or pledger_host_disk_free_bytes < 2 ^ 30 + 2 * pledger_host_mail_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is short of provers or of disk."
          remedy: Give it more. Its disk needs room for a second copy of mail.db.
