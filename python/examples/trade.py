"""Trades between two clients of a development cluster, and follows the seller's fill.

kestrel cluster init --dir demo && kestrel cluster up --dir demo &
python python/examples/trade.py demo
"""

import argparse
import sys
from decimal import Decimal

import kestrel

SYMBOL = "PYDEMO"
SESSION_ID = 8


def run_trade(directory: str) -> None:
    with kestrel.connect(directory, client_id=0) as seller, kestrel.connect(directory, client_id=1) as buyer:
        selling = seller.open_session(SESSION_ID)
        buying = buyer.open_session(SESSION_ID)
        # An interrupted run may have left an order.
        selling.cancel_orders(SYMBOL)

        with seller.subscribe("executions") as executions:
            offer = selling.execute(kestrel.NewOrder(SYMBOL, "sell", 100, Decimal("99.50")))
            print(f"order {offer.client_order_id} rests with {offer.open_quantity} at position {offer.position}")

            purchase = buying.execute(kestrel.NewOrder(SYMBOL, "buy", 60, Decimal("99.75"), time_in_force="ioc"))
            print(f"the buyer's order filled {purchase.filled_quantity}")

            for event in executions:
                if isinstance(event, kestrel.Execution) and event.symbol == SYMBOL:
                    print(f"the seller sold {event.quantity} at {event.price}, and {event.leaves_quantity} remain")
                    break

        for level in buying.get_depth(SYMBOL).asks:
            print(f"ask: {level.quantity} at {level.price}")

        cancellation = selling.execute(kestrel.Cancel(offer.client_order_id))
        print(f"canceled {cancellation.canceled_quantity}")


def main() -> None:
    parser = argparse.ArgumentParser(description="Trade between clients 0 and 1 of a running development cluster.")
    parser.add_argument("directory", help="the cluster directory")
    try:
        run_trade(parser.parse_args().directory)
    except kestrel.KestrelError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
