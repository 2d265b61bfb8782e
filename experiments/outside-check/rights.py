"""Remote read and federation must need the read right for their tenant, as the credentials now stand."""

import time

from moving import stored
from processes import Processes, arguments, field, series, varint


def credential(token: str, tenant: str, right: str) -> str:
    return f'[[credential]]\ntoken = "{token * 32}"\ntenants = ["{tenant}"]\nrights = ["{right}"]\n'


def main() -> None:
    args = arguments(__doc__).parse_args()
    file, now = args.folder / "credentials.toml", int(time.time() * 1000)
    with Processes(args, f"--memory 1GiB --credentials {file}") as cluster:

        def expect(token: str, tenant: str, wanted: int, shows: bool = False) -> None:
            client = cluster.client(0, tenant)
            client.headers["Authorization"] = f"Bearer {token * 32}"
            if token == "w":
                stored(client.samples(series({"__name__": "up", "k": "private"}, [(now, 1)])))
            read = field(
                1, b"\x10" + varint(now) + field(3, field(2, b"__name__") + field(3, b"up"))
            )
            for root in ("", "/prometheus"):
                for status, body in (
                    client.ask(f"{root}/federate", match="up"),
                    client.post(f"{root}/api/v1/read", read),
                ):
                    assert (status, b"private" in body) == (wanted, shows), (
                        token,
                        tenant,
                        status,
                        body,
                    )

        def change(text: str, by_link: bool = False) -> None:
            target = file.with_suffix(f".{time.time_ns()}") if by_link else file
            target.write_text(text)
            if by_link:
                file.unlink()
                file.symlink_to(target)
            time.sleep(7)

        file.write_text(
            credential("w", "shop", "write")
            + credential("r", "shop", "read")
            + credential("b", "bank", "read")
        )
        cluster.start(0)
        expect("w", "shop", 403)
        expect("r", "shop", 200, shows=True)
        for tenant, status in (("shop", 403), ("bank|shop", 403), ("bank", 200)):
            expect("b", tenant, status)
        for old, new, by_link in (("r", "s", False), ("s", "t", True), ("t", "u", True)):
            change(credential(new, "shop", "read"), by_link)
            expect(old, "shop", 401)
            expect(new, "shop", 200, shows=True)
        change("[[credential")
        expect("u", "shop", 200, shows=True)
        change("")
        expect("r", "shop", 401)
        print("held")


if __name__ == "__main__":
    main()
