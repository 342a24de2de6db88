"""Usage: shared_clone_agents.py wire|python SEED BINARY

Agents share the clone `a`, whose remote is behind lost_reply_proxy.py. Each increments its own counter with scripts and claims,
and follows the manual after an error. Meanwhile replies are lost, the database is frozen, the clone `b` makes claims fail, the other
agents sync, and connections close. Each agent must learn exactly the values that its counter has had.
"""
import json
import os
import random
import subprocess
import sys
from pathlib import Path

interface, seed, binary = sys.argv[1], int(sys.argv[2]), sys.argv[3]
STEP_COUNT = 150
INCREMENT = "UPDATE counters SET n = n + 1 WHERE name = '{}' AND note >= 0 RETURNING n"
if interface == "wire":
    import psycopg
    from psycopg import Error
else:
    import anabranch
    from anabranch import Error


def run_command(*arguments):
    return json.loads(subprocess.run([binary, "--json", *arguments], check=True, stdout=subprocess.PIPE).stdout)


class Agent:
    def __init__(self, name):
        self.name, self.values, self.outcome_ids, self.late_count = name, [], set(), 0
        self.error_in_doubt, self.connection = None, self.connect()

    def connect(self):
        if interface == "wire":
            return psycopg.connect(autocommit=True, user=self.name)
        return anabranch.connect("a", author=self.name, retry_timeout=0)

    def increment(self, mode):
        sql = INCREMENT.format(self.name)
        try:
            if interface == "wire":
                self.connection.execute(f"SET commit_mode = {mode}")
                cursor = self.connection.execute(sql)
            else:
                cursor = (self.connection.claim if mode == "claim" else self.connection.execute_on_remote)(sql)
            self.values.append(cursor.fetchone()[0])
        except Error as error:
            if error.sqlstate == "08007" if interface == "wire" else error.is_in_doubt:
                self.error_in_doubt = str(error)

    def sync(self):
        try:
            if interface == "wire":
                report = self.connection.execute("SELECT anabranch_sync()").fetchone()[0]
            else:
                report = self.connection.sync()
        except Error as error:
            assert "the claim was discarded" in str(error), error
            outcomes = [{"id": str(error).split("its ID ")[1][:16], "rows": []}]
        else:
            outcomes = report.get("settled_scripts", []) + report.get("settled_claims", [])
        assert len(outcomes) == (self.error_in_doubt is not None), (self.name, self.error_in_doubt, outcomes)
        for outcome in outcomes:
            assert outcome["id"] in self.error_in_doubt, (self.error_in_doubt, outcome)
            self.values += [row["n"] for row in outcome["rows"]]
            self.late_count += 1
        self.error_in_doubt = None


generator, agents = random.Random(seed), [Agent(name) for name in ("ada", "bob", "eve")]
for _ in range(STEP_COUNT):
    agent = generator.choice(agents)
    action = generator.choices(["write", "sync", "reconnect", "command", "rival"], [8, 2, 2, 1, 1])[0]
    mode, fault = generator.choice(["remote", "claim"]), generator.choice([None, "reply", "freeze"])
    if action == "reconnect":
        agent.connection.close()
        agent.connection = agent.connect()
    elif action == "command":
        report = run_command("-C", "a", "sync")
        assert "outcome_ids" not in report, report
    elif action == "rival":
        run_command("-C", "b", "sql", "UPDATE counters SET note = note + 1", "--commit", "note", "--on-remote")
    elif action == "sync" or agent.error_in_doubt:
        agent.sync()
    elif fault == "freeze":
        run_command("-C", "b", "remote", "freeze")
        agent.increment(mode)
        run_command("-C", "b", "remote", "unfreeze")
    else:
        if fault and not os.environ.get("CONTROL"):
            Path("drops_replies").touch()
        agent.increment(mode)
        Path("drops_replies").unlink(missing_ok=True)
for agent in agents:
    agent.sync()
run_command("-C", "b", "pull")
counters = {row["name"]: row["n"] for row in run_command("-C", "b", "sql", "SELECT * FROM counters")["rows"]}
for agent in agents:
    print(f"{agent.name} has learned {agent.values}, with {agent.late_count} outcomes from a sync")
    assert agent.values == list(range(1, counters[agent.name] + 1)) and agent.late_count > 0
