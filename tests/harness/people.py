"""A model of who holds which address, and the operator's orders that change it."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from .sieve import ManageSieve, plain


@dataclass(eq=False)
class Person:
    """One account, from its adding to its deletion."""

    number: int
    first_address: str
    name: str
    passwords: list[str]
    is_suspended: bool = False
    is_held: bool = False
    discards: bool = False
    subjects: set[str] = field(default_factory=set)

    @property
    def password(self) -> str:
        return self.passwords[-1]


class People:
    """Gives each order to the cluster and to the model. `case` has `cluster` and `order`."""

    def __init__(self, case: Any, addresses: list[str], seed: int) -> None:
        self.case, self.addresses, self.dice = case, addresses, random.Random(seed)
        self.holders: dict[str, Person] = {}
        self.everyone: list[Person] = []
        self.story: list[str] = []

    def living(self) -> list[Person]:
        return [it for it in self.everyone if self.holders.get(it.first_address) is it]

    def order(self, verb: str, *arguments: str) -> None:
        self.story.append(" ".join((verb, *arguments)))
        self.case.order(verb, *arguments)

    def give_orders(self, count: int) -> None:
        for _ in range(count):
            kinds = [it for it in self.possible_orders() if it]
            self.dice.choice(self.dice.choice(kinds))()

    def possible_orders(self) -> list[list[Callable[[], None]]]:
        """By kind. A kind that is there twice is drawn twice as often."""
        living = self.living()
        free = [it for it in self.addresses if it not in self.holders]
        aliases = [it for it, holder in self.holders.items() if it not in (holder.name, holder.first_address)]
        adds = [lambda it=it: self.add(it) for it in free]
        deletions = [lambda it=it: self.delete(it) for it in living if len(living) > 2]
        names = [(it, name) for it in living for name in self.addresses if self.holders.get(name, it) is it]
        locks = (self.new_password, self.suspend, self.hold)
        return [
            *(adds, adds, deletions, deletions),
            [lambda it=it, alias=alias: self.add_alias(alias, it) for it in living for alias in free],
            [lambda it=it: self.delete_alias(it) for it in aliases],
            [lambda it=it: self.delete_alias(it) for it in aliases],
            [lambda it=it, name=name: self.rename(it, name) for it, name in names if name != it.name],
            [lambda it=it, lock=lock: lock(it) for it in living for lock in locks],
            [lambda it=it: self.change_script(it) for it in living if not it.is_suspended],
        ]

    def add(self, address: str) -> None:
        number = len(self.everyone)
        self.everyone.append(Person(number, address, address, [f"first-of-{number}"]))
        self.holders[address] = self.everyone[-1]
        self.order("user add", address, "--password", self.everyone[-1].password)

    def delete(self, person: Person) -> None:
        if person.is_held:
            self.hold(person)
        self.order("user delete", person.name)
        self.holders = {address: it for address, it in self.holders.items() if it is not person}

    def add_alias(self, alias: str, person: Person) -> None:
        self.order("alias add", alias, person.name)
        self.holders[alias] = person

    def delete_alias(self, alias: str) -> None:
        self.order("alias delete", alias)
        del self.holders[alias]

    def rename(self, person: Person, name: str) -> None:
        self.order("user rename", person.name, name)
        person.name, self.holders[name] = name, person

    def new_password(self, person: Person) -> None:
        person.passwords.append(f"next-{len(person.passwords)}-of-{person.number}")
        self.order("user passwd", person.name, "--password", person.password)

    def suspend(self, person: Person) -> None:
        """Or resumes."""
        self.order("user resume" if person.is_suspended else "user suspend", person.name)
        person.is_suspended = not person.is_suspended

    def hold(self, person: Person) -> None:
        """Or releases."""
        self.order("hold release" if person.is_held else "hold place", person.name)
        person.is_held = not person.is_held

    def change_script(self, person: Person) -> None:
        self.story.append(f"{person.name} {'keeps' if person.discards else 'discards'} mail")
        session = ManageSieve(self.case.cluster.living())
        session.ok(f'AUTHENTICATE "PLAIN" "{plain(person.name, person.password)}"')
        session.install("keep;" if person.discards else "discard;")
        session.socket.close()
        person.discards = not person.discards
